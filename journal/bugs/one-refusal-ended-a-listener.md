# One refusal, as a listener began, ended it for good

**Found by** a tester (a model), with the peers silent for 14 s. ethers kept the failed `eth_newFilter`, or ended Node, and viem stayed silent on an open socket.

**Cause.** Making a filter or a subscription needed a peer to name the newest block. geth asks nobody, so no library tries again.

**Fix.** If no peer answers, the watch begins after the newest block that is known. To begin at the first block that is heard of later would lose the events in between. Nor are these calls turned away in an overload.

**Cost.** Such a watch can give events that are older than itself: back to the root file's pin, if the program has never reached the network.

**Test.** `TestAWatchIsMadeWhileNoPeerAnswers` and `TestAFilterIsMadeInAnOverload`.
