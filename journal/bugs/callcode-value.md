# The readable trace showed a value for `CALLCODE` that never moved

Found by a tester (a model): `CALLCODE 0x… value 1000`, while the caller kept its coins.

**Cause.** The value was left out only for `DELEGATECALL`.

**Fix.** One function says whether a frame moves coins, for the tree and for the sums of tokens. It costs nothing.

**Test.** `TestCallcodeMovesNothing`.
