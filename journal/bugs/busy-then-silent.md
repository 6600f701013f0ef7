# After a moment of "busy", a new client stopped asking

**Found by** a tester, which was a model. The workload `aimed/hot-last-copy` had shown it in 2 runs of 38, and very likely half of the full test.

**How it showed.** 60 new clients asked for a block while the peers stalled for 2 s. Up to 42% were refused at 10 s, and had sent nothing from the third second to the eighth.

**Cause.** A dozen busy peers filled a window of three. Only a timely answer from a guide freed them, and a guide that had been busy was never asked again.

**Fix.** [The rota](../a-rota-beside-the-window.md). Five smaller faults made a crowd's wait longer, and were found by developers, which were models:

- A cache searched only the key's region, so none filled from a last copy beyond it. It now also asks the peer that recruited it.
- A holder said "busy" to its own caches, since the crowd kept its queue full. They may now join 2 s of queue.
- Some 40 caches were recruited at once, and shared the last copy's 3 Mbit/s. A log of calls showed 110 fills that each ran out of time, part done. Now three fill at first, and their number doubles.
  A first version waited for those three however long they took. Six dead recruits then left a block with no cache for 12 s.
- A peer that had denied the item was not asked again when a holder named it as a cache.
- A new client that had been turned away ran one search at a time until one was served, so an unknown hash held up all the others. Being shown the way now ends that too.

**Tests.** `TestAReadEndsWithinFiveSecondsOfASpellThatHoldsUpAll`, in `internal/overlay/fetch/plan`, failed 508 of 1,000 seeds.
In `internal/overlay/fetch`: `TestARushForALastCopyOnASlowLine`, `TestANewClientOutlastsARushAtTheRootFilesPeers` and `TestANewClientsFetchDoesNotWaitForAHopelessOne`.

**Left.** With one holder of 3 Mbit/s, 80 new clients a second and 50 real peers on four saturated cores, clients are still refused: 13 of 4,800 in one run, against 147 before. Earlier versions of these fixes refused up to 41% of a crowd.
`TestARushForALastCopyWhereEveryLineIsThin` is expected to fail: in simulation, with every uplink at 3 Mbit/s and hints that say more, 299 of 300 clients are refused. A like trial failed as badly before the rota.
Clients no longer fall silent, but those that wait make about 150 calls each, which the silent ones spared the peers. `aimed/hot-last-copy` has passed five runs of five, with one request of 6,000 refused.

## A second attempt at the last copy

A log of every cache's fetch in the thin test showed three causes.

1. A rush reaches the locator's holders first, and they recruit caches that cannot find a copy beyond the region. When its holder recruited the same peers, they only waited for that hopeless search, and declined for 15 s. Each recruiter is now asked as it comes. A new search for one that comes too late made 471 calls of 64 false requests, where 384 are allowed, and is not kept.
   The tests for that showed that a cache also gave up a silent or busy holder after 1 s.
2. A cache waited most of its 4 s for the holder's line, and was cut off with the copy part sent. One that is coming now has 8 s.
3. A peer that has never measured its line takes it for 40 Mbit/s. In a crowd no transfer has the line to itself, so none reports a speed. The holder sent 2.3 MB in one second into a line of 0.37, and still believed in 0.53 after 12 s. **This is open.**

With every peer told its speed, the first cache was full after 2.6 s, and without that after 13. The thin test wants 81 MB from lines that carry 60 MB a second together, after seven doublings of about 1.1 s each. So it also leaves almost no slack.

**Tests.** `TestACacheFillsFromAHolderThatAsksItSecond` and `TestACacheFinishesACopyThatIsComingSlowly`, in `internal/overlay/fetch`.

`KILL=1 reading/hot_block.py` still fails on four cores, which other tests shared. It refused 146 of 1,200 before these changes, and 344 and 21 of 2,400 with parts of them.

## A third attempt: measuring a thin line in a crowd

A caller told its speed only after 128 pieces, and a peer believed it only of a transfer that had been alone. But a reply's first 24 pieces go out together even in a crowd.
A caller now tells their speed with its first heavy losses. If no caller has ever seen the link reach 8 Mbit/s and several are waiting, the peer takes that one word.

| every uplink has 3 Mbit/s, unmeasured; 300 clients | before | after |
| --- | --- | --- |
| the holder knows its line after | 7 s, or over 12 | 1 to 2 s |
| refused, for 76 KB | 214 | 0 |
| refused, for 266 KB | 300 | 244 |

**Tests.** `TestACrowdSoonShowsAThinUplink`, and for the cost `TestASlowCallerAtTheHeadOfACrowdDoesNotKeepAPeerSlow`.

**What failed.** Believing any transfer that had been sent in one piece took in speeds that pauses had lowered, and the estimate fell to its floor. Believing a lone caller let one slow client hold a fast peer down.
Four changes to the spreading gained too little to tell from chance, in one run each: more caches than the hints ask for, no races for a hot item, three replies at a time on an unmeasured line, and caches that recruit in random order.

`KILL=1 reading/hot_block.py` refused 0 of 4,800 on 16 idle cores, where `1290f329` refused 59 of its first 1,200. Each is one run. On three cores it refused 6 of 2,400, and the first of those named the clients' own machine as overloaded.

**Left.** `TestARushForAUsualLastCopyOnThinLines` has waits of up to 10 s, and refused one client in one run of nine. The test with 266 KB is out of reach for caches that serve only whole copies: doubling with no waste at all would end after about 9.2 s of its 10.
With every peer told its speed, 182 are refused. It needs caches that pass parts on as they come.

The script's last refusals were traced later, to [what caches took](caches-take-the-whole-block.md) and [what they turned away](short-rest-of-a-hot-block.md).
