# On a slow uplink, a long block could need ten copies to be stored

**Found by** a developer, which was a model, by repeating `TestALongBlockTakesLittleMoreThanFiveCopiesOfASlowUplink`. It failed 6 runs of 30, and took up to 2.5 times as long as five copies need.

**Cause.** An item is stored only once [its core](unseen-crowd-takes-every-copy.md) has signed. A bridge sends each copy of a long one itself, and peers took their turns in random order, so one of the core could be last.

**Fix.** Other peers are offered a long item only once the core's prompt peers have been. On a fast line that is at the same moment. In 60 runs it then took at most 1.7 times as long.

**Test.** `TestALongBlockGoesToItsCoreFirst`, in `internal/bridge`.

## A second cause: peers were blamed for the bridge's own losses

The test still failed at 1.5 Mbit/s. Recent changes were suspected, wrongly: `1290f329` fails as often.

**Cause.** The transport takes 20 s or more to bring its pace down to so slow a line. Until then pieces are dropped at the router, and few wait in the sender, where the bridge looked for them. So it took its peers for slow, and opened up to ten copies at once. Some then failed part way, and those of the core were sent again last.

**Fix.** A long offer is also excused while its peer has lost pieces and several callers' losses are still cutting the pace (`Endpoint.Congested`). The pace itself falls no sooner than before.

| simulated seconds to store the block | runs | median | longest | over the limit |
| --- | --- | --- | --- | --- |
| 1.5 Mbit/s, `1290f329` | 40 | 89 | 142 | 6 |
| 1.5 Mbit/s, before the fix | 40 | 90 | 156 | 7 |
| 1.5 Mbit/s, after | 80 | 77 | 92 | 0 |
| 3 Mbit/s, before | 30 | 40 | 53 | 0 |
| 3 Mbit/s, after | 30 | 40 | 48 | 0 |

At 3 Mbit/s, 8 runs took 24 to 33 s before the fix, and none took under 39 s after it.

**Test.** `TestCallersAreCongestedOnlyWhileThePaceFalls`, in `internal/overlay/transport`.
