# A peer whose port had closed went on calling itself reachable

**Found by** repeating `TestAPeerThatLosesItsPortIsFoundOutAndComesBack`: in 2 runs of 420, a peer among 60 had not noticed after 2 minutes.

**Cause.** Missed dials from called hosts and from strangers are two tallies, and one of them had to reach 15 with no host in common. A check that began about 130 s after the join saw the called hosts
become strangers halfway. The first tally stopped at 14, and the second at 11, since few hosts were strangers.

**Fix.** The two add up, once six called hosts in a row have been kept out. Without that condition, one lost dial could complete a tally that liars had filled.

**Test.** `TestMissesFromCalledHostsAndStrangersAddUp`. With the check forced to begin at that moment, the first test failed 18 runs of 60 before the fix. After it, all 60 noticed within 91 s.
