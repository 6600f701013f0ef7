# The search box read some inputs as another target

Found by a tester (a model): `1 000` showed transaction 1:0, `issue #12` block 12, and a cut-off hash was a block that is too recent.

**Cause.** Any space parted a position, any `#` began a link's fragment, and any short hex was a number.

**Fix.** Digits grouped by spaces, and hex of 8 digits or more, get a message that names the doubt, on the command line too. A fragment counts only after a link.

**Tests.** `TestParseTarget`, and "the box takes spaces, slashes and pasted links" in `e2e/page.test.mjs`.

**Cost.** A block past 268 million must be given in decimal, and transaction 1:200 with its colon.
