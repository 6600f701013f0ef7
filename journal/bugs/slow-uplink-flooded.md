# A last holder on a slow line flooded it

**Found by** a tester, which is a model, on real processes.

**How it showed.** A last holder on 200 kbit/s sent 56 MB for 1.2 MB. Its rescue took 540 s, where 236 are allowed.

**Cause.** There were two. A peer never paced under 1 Mbit/s. And a caller took any gap of half a round trip for loss, so it pulled each piece again and again while that waited in the router's queue.
The second alone more than halved what a line of 1 Mbit/s carried behind a queue of 0.5 s.

**Fix.** A caller that gets a piece twice waits longer for the rest of that reply. Under 1 Mbit/s a peer has a slow lane, down to 64 kbit/s.

A lower floor for the whole link was tried first. It lets any two slow or lying callers slow a peer for everyone, so the lane holds only the hosts that lose.
Cutting the lane at 3% of loss, as the link is cut, would take a noisy line for a slow one. It is cut at 20%.

**Cost.** The case takes 180 s and sends 11 MB, 8 of them in the 45 s that learning takes. With `--upload-limit` it takes 105 s.
In simulation, a peer that loses 20% of its packets at random serves an eighth less than before, and at 30% a third less. At 10% nothing changes.

**Tests.** `TestASlowUplinkIsNotFlooded`, `TestPiecesThatWaitInARouterAreNotPulledOverAndOver` and `TestSlowCallersDoNotSlowAPeerUnderItsLeastPace`, in `internal/overlay/transport`.
