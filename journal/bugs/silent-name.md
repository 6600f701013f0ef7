# One bootstrap name with a silent resolver hid all the live addresses

Found by a tester (a model). New clients were refused after 10 s, though the root file had eight live IP addresses.

**Cause.** Names were looked up one after another, and nothing was returned until all were done.

**Fix.** Names are looked up side by side in the background, and remembered. Searches start with the addresses that are known, and take in the others as they come. A short wait for all names was weighed and dropped: it would fail a client whose resolver is slow and whose listed addresses are dead. A peer with only names starts its check under a second later.

**Test.** `TestASilentNameHoldsUpNoAddress`, `TestANameKeepsItsAddressUntilTheResolverSaysOtherwise`.
