# `--hashes` dropped a hash, or added a block, and exited with 0

**Found by** a tester (a model), on real processes.

| the file | gave |
| --- | --- |
| three lines, the second `#1002 HASH` | two traces |
| a CSV headed `tx,block_hash`, or indented JSON objects with `hash` and `blockHash` | the transactions, and their whole block |

**Cause.** Each was a guess that changed the list without a word. Any hash after a `#` made a comment. Several hashes on a line were refused only beside other words. JSON was read as lines, so a member's name was not looked at.
[Two](rows-lost-from-a-sheet.md) [earlier](rows-without-a-hash-pass-for-comments.md) fixes had each added guesses, about which lines that begin with `#` are rows.

**Fix.** Fewer guesses, and an exact check behind them.

- A comment begins with `#` or `//` and a space. Any other line that begins so is a ticket's row, or an error.
- Only a list of one line may have several hashes on it.
- JSON is parsed. An object needs one member that is named as a transaction's hash.
- Whatever the layout, a hash that turns out to be a block's is refused with its line. No rule about labels could cover YAML, `cast receipt` and the next format.

**Test.** New rows of `TestListsAsPeopleSaveThem` and `TestBadListsNameTheLine`, and `trace/many.txt`. Of 169 variants of five sample files, as editors and spreadsheets save them, none lost a hash or gained one.

**Cost.** `#0x…` with no space no longer leaves a hash out, and a list cannot name blocks. Both are errors that name the line.
With no known heading, a first row that has nothing like a hash still passes for a title.
