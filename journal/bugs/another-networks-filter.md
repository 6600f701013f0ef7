# Another network's filter was taken, and stayed silent

**Found by** a tester (a model), who made a devnet anew behind the same address.

**Cause.** A filter's ID did not name its network.

**Fix.** It ends with the network's mark. With another mark it is not found, on which viem makes a new filter.

**Cost.** An ID is about 12 bytes longer, and earlier gateways do not find it. An earlier release's ID has no mark, and works anywhere.

**Test.** `TestAFilterIsOfOneNetworkUnlessAnEarlierReleaseMadeIt`.
