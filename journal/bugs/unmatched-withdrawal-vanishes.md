# A withdrawal with a fee left no line in the net changes

Found by a tester (a model). A wrapped coin burnt 1000 and paid 990, and the account showed only "balance +990".

**Cause.** An event that matched no coins was dropped unless another event showed its contract to be a token. That rule was older than [the look at the contract's code](payment-shown-as-tokens.md), and a case of our own test held it in place.

**Fix.** The code alone decides. The change is then "unknown", as the manual says.

**Test.** `TestASumOfTokensIsRightOrUnknown`. Its case of a token's unmatched deposit wanted no line, and now wants "unknown".

**Cost.** A token whose `Deposit` is about something else shows an unknown change.
