# A heading such as `# of order,hash` passed for a comment

**Found by** a reviewer (a model), among 40 lists written to mislead `--hashes`.

**Cause.** The line was skipped, so the sheet had no heading, and a later row that began with `# 2,` was a comment too. Its hash was dropped, with exit code 0.

**Fix.** A heading is told from a comment by the rule that tells a row from one: no space follows its separator.

**Test.** A row of `TestListsAsPeopleSaveThem`.
