# A few hosts could feign an overload

**Found by** reading. `TestManyIdentitiesOfOneHostCannotFeignAnOverload` repeats it.

A peer's lateness was the median over the identities that it pings. An owner of most of those could delay its pongs by a second. The peer then took the network for overloaded, and held no audit that timed out against anyone.

**Fix.** Each host has one value in the median: that of its latest pong.

## Late pongs still excused liars for good

Shown with 24 whole peers on the simulated network, of which some delay their pongs by 2 s. These are the honest copies of the rarest item.

| liars | before, after 30 minutes | now |
| --- | --- | --- |
| 8 tell clients "busy" | 4 | 8, after 12 or 13 minutes |
| 14 leave reads unanswered | 2 | 8, after 15 minutes |

**Causes.** A peer with a queue strikes nobody for "busy", and its queue is a mean, which a third of its partners could raise. An audit that timed out in a seeming overload was excused without end.
And an excused partner that had never passed was audited again at once, so on a line with room for one audit, nobody else ever was.

**Fix.** Nobody can make another host's pongs late. So five prompt hosts refute the queue, and after 5 minutes of timeouts, one prompt host and one passed audit refute the overload. Excused partners are audited last, and in turn.

**What failed.** Asking five hosts to refute timeouts too: a holder had 10 partners, of which 2 were honest. Shorter waits then changed nothing, until a log of each audit showed the third cause.

**Cost.** An honest peer that finishes no audit for 5 minutes is replaced by holders that are not overloaded themselves, even if most peers are. An overload of many machines was not run.

**Test.** `TestLiarsThatFeignAnOverloadAreReplaced`, in `internal/replica/repair`. Both cases fail without the fix.

**Left, by reading.** An auditor whose own queue is under 750 ms strikes an honest holder from its fifth late audit in a row. Excusing it for good would cost the opposite: a busy auditor would never replace a staller. A false strike costs one more copy.
