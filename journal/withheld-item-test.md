# A test of retries that counted something else

`TestAnItemThatNobodySendsHoldsUpNoOther` failed 2 to 5 runs of 100, with 33 to 40 listings in two minutes against a limit of 32.

It meant to bound the retries for an item that no source sends. Those make no listing. What it counted was each of the 5 holders listing each incomplete copy once, which is how a holder learns that a smaller copy has nothing new.
There were 3 to 8 such copies by then, as recruits were added.

It now runs for ten minutes more. It allows one listing for each pair of a holder and another peer in all that time, and counts the retries themselves against the old limit. In 80 runs those were 40 and 20.

**Wrong guess.** Sharing one back-off among the sources changed nothing, and was taken out.

## The same bundles, listed twice

Later it failed 9 runs of 110, with 45 listings among 40 pairs. This time the planner was at fault. It remembered a comparison by the total of all kinds of item.
One partner had two of a shard's three bundles and no locators, and later copied the locators. Its total changed, so each holder listed the same two bundles again.

The planner now remembers the claim by kind. The test is unchanged, and passed 180 runs of 180. One of the 9 failures had 56 listings, and was not traced.

**Wrong guess.** The second listings came about 100 s after the first, and a shard forgets a partner that it has not watched for 90 s. Keeping comparisons for longer still failed 2 runs of 55, and was taken out.
