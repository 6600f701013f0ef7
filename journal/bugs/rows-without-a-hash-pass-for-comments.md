# `--hashes` took rows without a hash for comments

Found by a tester (a model). `#1002,pending,Bob`, `#SPILL!,Bob` and `#NV,Bob` vanished from a sheet, with exit code 0.

**Cause.** A line that began with `#` was a comment unless it had the remains of a hash, or one of six English errors. So just the rows that had lost all of their hash went unreported.
The same mistake took `pending` for a title, under the heading of a single column.

**Fix.** A row is known by its form: a separator with no space after it, or a first cell of `#` and only capitals or digits. No title follows a heading.

**Test.** `TestARowWithoutItsHashIsNoComment`.

**Cost.** `#TODO`, and `# a,b` under a heading, are now refused with their line's number.
Above the first hash of a sheet with no known heading, a row of plain words still passes for a title. Counting cells cannot tell them apart, since spreadsheets pad titles to the same width.
