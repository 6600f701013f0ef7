# The page opened block 1 for a link to `/block/1,000`

A lead from a tester (a model).

**Cause.** Separators were taken out of a typed number, but a link's number was read only up to the first.

**Fix.** They are taken out of both. A link whose number goes on in any other way is refused.

**Test.** "the box takes spaces, slashes and pasted links", in `e2e/page.test.mjs`.
