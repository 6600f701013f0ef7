# A peer never learnt its new public address

Found by a tester (a model). In a small network that had lost seven hosts, it ended `unreachable`.

**Cause.** The last 16 hosts' observations were kept for good, so the six live ones could not make two thirds.

**Fix.** An observation lapses after a minute and 16 later ones. Age alone would not do: a settled peer makes one in 45 s, so three liars in a row could name its address. It costs nothing.

**Test.** `TestTheVotesOfHostsThatHaveLeftLapse`.
