# The page cut reasons and amounts, and said that a failed creation creates

Found by a tester (a model), in a browser. A reason stopped before "is missing role", and an unlimited approval lost its last digits.

**Cause.** Every value was cut at 74 characters, and the heading went by the transaction's `to` alone.

**Fix.** Values are cut at 140 characters, which no number reaches, and reasons at 4,000. A cut says how much is missing. The heading is "Failed to create".

**Test.** "the page shows whole reasons, amounts and extra bytes…" in `e2e/page.test.mjs`.
