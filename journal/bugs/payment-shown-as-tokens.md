# A payment to a wallet was shown as a gain of tokens

Found by a tester (a model). A multisig wallet logged `Deposit(sender, value)` and wrote no storage, and net changes gave the payer 1000 tokens.

**Cause.** Any contract whose `Deposit` matched the coins that it kept was taken for a wrapped coin.

**Fix.** Its code must also have the topic of a `Transfer`, which a wallet's and a bank's lack. And a sum with a `Deposit` or `Withdrawal` in it is shown only if a slot of the token has changed by as much. The page shows the same report.

**Cost.** A wrapped coin that packs or scales its balances gets "unknown". One whose `Transfer` is in other code than its `Deposit` shows no tokens for a deposit alone.

**Test.** `TestASumOfTokensIsRightOrUnknown`. Its older cases had neither such code nor storage, and were given both.
