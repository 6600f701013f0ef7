# A load's processor time

**Decision.** Admission uses repair's batch pull, code is kept as it came, a busy peer collects less often, and a shuffled bundle is replayed by one bridge.
By profile, that takes a load from 1.07 times the first release's time to about 0.8. The final build was not timed in turns with the release. **The target of half is missed.** Replay alone is 0.35.

## The benchmark, and its limits

`experiments/load` stores 1,998 blocks on 60 real peers. The first release has 333 bridges of 6 blocks, which makes about the 37,000 offers and 40,000 key agreements
that one machine meets at full size. Today's build has 32 partners, which makes that machine's 1,000 handovers. Every program has one processor, and is built without C.

Three things had made earlier figures unfair or loose:

- **A thread is slower while its twin is busy.** On all 32 threads, the release's eight bridges at a time left most of them idle, and the partners filled them. Both now get 8.
- **With C linked in, a peer cannot slacken its timers**, and the runtime's monitor thread took 8% of its time on a busy machine.
- **Copies vary from 8.5 to 9.8** with the peers' random keys. Small gains below are therefore scaled to 9 copies.

It is still kind to today's build in one way: the release's bridges start 333 times, each with a cold cache of packed code. It is unkind in another: an offer costs far less on
loopback than through the small machines' tunnels. The archive node is left out. It took 12 CPU-seconds for the release, and about 48 for partners, which read 32 ranges at once.

## The floor

In a profile of 175 CPU-seconds, ten replays of each block were about 75. So half of the release's 215 leaves 33 for all the rest, which was 100:

| of the peers' time | % |
| --- | --- |
| verifying; of that, locators | 40; 2 |
| the transport | 13 |
| the store's writes | 9 |
| reading items for other peers | 7 |
| decoding, and finding code | 6 |
| repair's first audits, since put off | 5 |
| the collector | 4 |
| the scheduler and growing stacks | 4 |

Nothing else is over 2%. Only a faster replay or fewer copies could move it far. The radius adds 1.1 copies to the 8, and is kept because it is the defence against a few ground identities.

## What each change gains by itself

Four builds ran side by side, three times, on 8 threads each of a 32-thread AMD EPYC. Figures are CPU-seconds of peers and bridges, scaled to 9 copies. Only one column's figures within a group compare.

| on `da03be3`, each on top of the last | run 1 | run 2 | run 3 | GB received |
| --- | --- | --- | --- | --- |
| as it is | 268 | 212 | 195 | 3.99 |
| repair's pull, which names code | 268 | 216 | 198 | 3.73 |
| the builder does not replay | 263 | 214 | 193 | 3.78 |
| owners send locators directly | 248 | 200 | 191 | 3.61 |

| on `1499fa6`, each taken away alone | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| as it is | 185 | 183 | 210 |
| a busy peer's larger heap | 201 | 198 | 219 |
| code kept as it came | 187 | 190 | 221 |
| 1 MiB of unpacked code in a cache | 196 | 190 | 217 |

- **The shared pull saved no time**, though the guess was 4%: code that no longer crosses the network is read from the disk instead. It saves 7% of the bytes and a second reader of batches.
  It also bounds the largest blocks, whose 12 MB of code used to be held packed and unpacked at once. They took a peer to 58 to 77 MB; the figure for today is not recorded.
- **Direct locators** cost an owner about one more copy of its share, so they are for 8 partners or more. Four earlier pairs on a busy machine showed no gain until they were scaled by copies.
- **The heap** may reach 22 MB while collections come under a second apart. A peer's peak in a load went from 37 MB in the median to 45, which misses the aim of 35 by more.
- **Code as it came** was turned down in [shuffle.md](shuffle.md), since a frame can carry bytes that nobody verifies. A peer now keeps only one block that is at most two thirds of the code, where Larchain's is 48%.
  A bridge can still make a contract that much larger, and hide bits in its choice of encoding.
- Replies are written from the store's buffers, and an empty table makes no file names. Neither was timed alone. With the rest, peers allocate about 6 MB for each block, down from 14.

**Not kept.** Storing 1 MiB at a time halved the fsyncs for bundles, but the worst peer had 55 MB. Pooling the frames of a reply was not built: by the profile it would save 1%, and a buffer
used too late would store unverified bytes. A bundle is [still written twice](write-once.md); all writes together were 2 to 8% of a peer's time on the small machines.

## What only many machines showed

These are from 20 one-core machines at full weight, of which the slowest was three times slower than the fastest.

| seen | cause | now |
| --- | --- | --- |
| fast machines half idle, and honest owners given up | every builder's 48 parcels came to wait at the slowest owner, and the limit of 3 minutes was for each parcel | an owner says *busy* past 48 MiB, and nobody is given up while any parcel comes back |
| a third of a bridge's time in listing parcels | the first version of that built each parcel again for each refusal, 140 times a second | a batch is listed when it is first fetched, and an owner has a few parcels' turns |
| the shuffle 20% slower than none | a guess: 3 s gathered only 3 MB there, so batches were thin | an owner gathers for half the time that a parcel takes. The gain was not measured |

Twenty machines are not thin, so there the shuffle only costs. Whether it pays at 1,000 is for [scale.md](../docs/scale.md) to say.

A puller also took its own slowness for its source's: time spent waiting to verify counted against the pace. That was found by reading, and the shared pull counts only time spent waiting for bytes.

## A lone bridge on `wan`

    go test ./internal/bridge -run XX -bench BackfillOnWAN -benchtime 1x

There are 60 peers, 12 of them liars, and 300 full-sized blocks, in real time. The bridge has 10 Mbit/s, and its folder is on a real disk.

With 600 blocks on two threads of a busy machine, the honest network took 154 s, `sly` 154, the mixed liars 212, and `clog` 336 and 481. Emulating the cloggers' traffic may have run short of processor there.
Ranking pulls of a shard that has 8 copies below the backfill gave 454, and was not kept.

With a block for every seven peers, which is a 640 MiB wave at 20,000, a lone bridge sends 1.04 copies (`TestAThinBackfillSendsAboutOneCopy`, simulated).

## Left as it was

The bridge keeps its own copier of tables, since routing's takes the union of answers, and [invented peers then cost a backfill dearly](write-path.md).
The ledger is unchanged: building a range took about 14 CPU-seconds a machine, and skipping to block 2,000,000 takes 14 more.
