# The page took a slot for a transaction's hash, and said that it does not exist

**Found by** a tester (a model), in Chromium. `ADDRESS:SLOT`, with no `0x` before the address and a slot of 64 digits, gave "A proof shows that there is no such thing".

**Cause.** `fragmentFor` looked for a hash before it gave the address its `0x`.

**Fix.** Text that reads whole as an account and a slot is taken for that.

**Test.** "an address needs no 0x, Latest is a block, and a mistake leaves the form", in `test/clients/page.test.mjs`.
