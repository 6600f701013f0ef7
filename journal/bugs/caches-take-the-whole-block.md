# Caches of a last copy took the whole block, twice over

**Found by** a tester, which was a model: `KILL=1 reading/hot_block.py` still refused about 1 trace in 4,800 after [three attempts](busy-then-silent.md). A developer, also a model, then logged every call of the slowest clients.

**How it showed.** All holders of a block but one die as 80 new clients a second begin to ask for ten of its transactions. For 3 s nobody named a cache. Some 400 clients piled up, each made up to 170 calls, and the processors were full for the next 5 s.

**Cause.** A cache was first asked for the parts that one client wanted. As soon as another wanted one more, it was asked for the whole block, and fetched that from the start. So the holder's 3 Mbit/s carried three short copies and then three whole ones before any cache was named.

**Fix.** A peer notes the parts that each client of an item wants, from before the item is hot. If they differ, it asks caches for the next power of two.

| 50 real peers on four shared cores, four blocks, one run each | refused of 4,800 | p99 | the longest wait |
| --- | --- | --- | --- |
| before | 1 | 5.5 to 8.4 s | 6.4 to 11.1 s |
| after | 0 | 3.2 to 4.0 s | 4.4 to 5.0 s |

The machine's other cores were busier in the first run. In simulation, 200 clients wanted up to 26 parts of 400 from lines of 6 Mbit/s: 104 and 107 were refused before, and none after, with waits of up to 9 s.

**Test.** `TestCachesTakeLittleMoreThanTheirCrowdWants`, in `internal/overlay/fetch`.

**Cost.** A crowd that moves on through a block makes its caches fill again at each doubling. One client that wants the whole block still has them take all of it.

**Left.** This shortened the waits, and did not end the refusals: 4 more came in 10,800 traces. They had [other causes](short-rest-of-a-hot-block.md). A crowd that wants a long prefix gains nothing, so `TestARushForALastCopyWhereEveryLineIsThin` fails as before: it refused 270 to 295 of 300 in four runs without these fixes, and 252 to 300 in three with them.
