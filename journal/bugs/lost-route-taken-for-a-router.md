# A peer that restarted without a route to most others called itself unreachable

- **Found by:** a tester (a model), on real processes.
- **How it showed:** a peer restarted while it had a route to only two others, which reached everybody. It left every table, and clients beside it were refused its blocks. Among 12 peers it was still out 11 minutes after a cut of 30 s.
- **Cause:** the two relays passed its dials on to the far side, and it took their loss for a router's work. Only a stranger could undo that, and [a small network has none](stays-unreachable.md).
- **Fix:** a miss does not count if the relay reaches the dialer and the peer cannot. Without the relay's word, dialers that are hidden themselves would excuse a hidden peer.
  The test uses a stranger up, so a newcomer does not make it. At first it did if an entry had been silent, and then 17 of 364 runs of
  `TestAPeerBehindARouterTakesNothingEvenAfterARestart` had no verdict in a minute. Now 1 of 466 has none, as did 1 of 361 before the fix.
- **Tests:** `TestARestartWithoutARouteToMostIsNotTakenForARouter` and `TestARestartBehindARouterIsStillFoundOut`, in `internal/overlay/membership`.
- **Cost:** such a check takes up to 35 s among 24 peers. A peer that is behind a router too can pass it, as in a network of three.
