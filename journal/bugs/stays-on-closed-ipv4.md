# A peer whose IPv4 port closed stayed unreachable, with IPv6 open

Found by a tester (a model). With the same firewall from the start, most peers served over IPv6.

**Cause.** The address is elected by the relays, and nearly all are called over IPv4. Only a move from IPv6 to IPv4 was ever tried.

**Fix.** An unreachable peer with both families tries IPv6. A network may list nobody in that family, so its dialers may be listed in either. Only a stranger's dial moves it.

**Cost.** One relay and eight dials, at once and then down to every 10 minutes.

**Test.** `TestAPeerWhoseIPv4ClosesTakesIPv6IfItIsReachableThere`.

**Second try.** On real processes it was still unreachable 195 s later. A dial that arrives is answered, so the early tries kept using up the strangers. The second try now waits until they are back, and moved it after 150 s. No test pins that wait.
With four dialers the first try then missed in 5 simulated runs of 200, and the test failed 1 in 40. It now takes eight.
