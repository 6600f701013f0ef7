# A test of retries that counted something else

`TestAnItemThatNobodySendsHoldsUpNoOther` failed 2 to 5 runs of 100, with 33 to 40 listings in two minutes against a limit of 32.

It meant to bound the retries for an item that no source sends. Those make no listing. What it counted was each of the 5 holders listing each incomplete copy once, which is how a holder learns that a smaller copy has nothing new.
There were 3 to 8 such copies by then, as recruits were added.

It now runs for ten minutes more. It allows one listing for each pair of a holder and another peer in all that time, and counts the retries themselves against the old limit. In 80 runs those were 40 and 20.

**Wrong guess.** Sharing one back-off among the sources changed nothing, and was taken out.
