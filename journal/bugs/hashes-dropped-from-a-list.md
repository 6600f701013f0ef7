# A list of hashes lost entries without a word

- **Found by:** a tester (a model), on the released program.
- **How it showed:** a damaged hash on the first line passed for a title, one beside a good hash was skipped, and a row that began with `#N/A` passed for a comment.
- **Cause:** whatever the reader did not recognise, it took for harmless.
- **Fix:** a title may have nothing like a hash in it, a likely piece of one beside a good hash is an error, and `#` starts no comment in a row's first cell.
- **Tests:** `TestListsAsPeopleSaveThem`, `TestBadListsNameTheLine`.
- **Cost:** a title with an address in it, or a long hex number in a row without headings, is refused, with a message that says what to do.
