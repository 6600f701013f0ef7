# Net changes said -10 tokens for an account that gained 990

Found by a tester (a model). A contract wrapped 1000 coins, as WETH9 does, and sent 10 tokens to the zero address.

**Cause.** Any `Transfer` that named the zero address dropped all of that token's `Deposit` and `Withdrawal` events, whatever the holder or amount.
A token's `Deposit` that matched no coins was dropped too, and the rest was shown as the sum.

**Fix.** Events are judged by the call that emitted them. Only a `Transfer` of the same call, holder and amount replaces one. Where the events can be
read in two ways, the account's sum is shown as unknown. The same goes for an NFT that is gained twice over, and for a `Transfer` that indexes nothing.

**Test.** `TestASumOfTokensIsRightOrUnknown`.

**Cost.** A vault that emits a `Deposit` of coins and mints another number of shares gets "unknown", where its `Transfer` events were right.

**Second try.** Another model tester got -10 for +980 again: a `Deposit` with a fee was dropped as no token's, while the same contract's `Withdrawal` counted. A contract of which anything counts is a token, so that sum is unknown.
