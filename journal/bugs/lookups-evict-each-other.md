# In a browser, slow lookups took each other's connections

**Found by** a tester, which is a model, trying [the fix that shares out connections](honest-gateway-heard-too-late.md) in Chromium. Of 12 receipts that took 2.8 s each, 2 were refused.

**Cause.** A lookup stalled a second after it was sent, and lost its connection to one that had only waited.

**Fix.** It stalls a second after it was asked for. Letting no lookup take a connection was weighed, but unknown hashes would then get a stored one refused.

**Test.** `batches/browser_slow_lookups.py`.

**Cost.** None was measured. A burst can still lose a second on two connections.

## That fix got stored hashes refused

**Found by** another tester (a model). Of 20 stored and 20 unknown hashes at once, beside a dead peer, up to 9 stored ones were refused: they counted as stalled without having been sent.
And in a steady stream of slow lookups, each new one still evicted one that was half done.

**Cause.** A fixed second cannot tell an unknown hash from a slow gateway.

**Fix.** A lookup is overdue after twice the time of the second slowest of the last 16 that found their hashes. A first form took the slowest, with no limit, and a new tester (a model) had one slow lookup get 15 of 15 later ones refused. The median, with a limit of 3 s, evicted slow lookups just before their replies. It then gives way to the newest that has not been sent, on four of the six connections. Until a hash has been found, the old rule holds.

**Test.** `test/clients/connections.test.mjs`, on a simulated clock. Three of its first five cases failed before. The tester's scripts pass in Chromium.

**Cost.** In a burst, a stored hash that is much slower than the others can lose its connection on four of the six, where it could on two.

**Left.** Before two slow lookups have ended, quick ones can get a slow one evicted: 1 of 59 was refused in `batches/browser_mixed_lookups.py`, in one run. That cause is by reading.

A last tester (a model) found that two lookups of 4 s put "overdue" past the timeout, so that 9 of 9 stored hashes were refused behind pending ones. It is now 4.5 s at most.
A case in `connections.test.mjs` failed without that, and `batches/browser_two_slow_lookups.py` passes. No further tester has tried it.
