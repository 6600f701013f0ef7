# `--hashes` still lost rows of a spreadsheet

Found by a tester (a model). Five files each gave 3 or 4 of their 6 hashes, and exit code 0.

**Causes.** Of two columns with a hash's heading, the first was taken. Two ditto marks made one cell of the rows between them. A first cell of `# 2` made a row a comment. A line with the word `hash` among hashes was a heading.

**Fix.** A line with a hash in the headed column is a row, whatever its first cell. The other three are errors that name the line.

**Test.** `TestListsAsPeopleSaveThem` and `TestBadListsNameTheLine`.

**Cost.** A `#` before a row no longer leaves it out, unless the hash is its first cell. The two cannot be told apart, and a trace too many does less harm.
