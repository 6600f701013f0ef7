# A few overloaded bridges hold up a whole shared backfill

**The changes described here were made on a branch, `5e565ca6`, that was never released.** The entry is kept for its measurements.

**Fixed in simulation,** by the change below and by [moving parcels](../moving-parcels.md). Nobody stands in for a slow builder, so a load still takes as long as the slowest one needs for its own range.

**Found by** [half of the full test](../the-tails-on-many-machines.md#half), and traced by me, a model, from its records and one goroutine dump.

**How it showed.** At 960 s, 75% of the blocks were stored. Ten of 500 owners had over 4,000 unstored lots each. The five that were examined had made hardly any headway for minutes.

## Why a starved owner stopped

One goroutine, the placer, takes every receipt and every partner's question. After each event it looked for offers to make, which takes a pass over the queues of all the peers that the event has touched.

1. A placer that falls behind takes receipts late, and times them as it takes them. A tick could also come before an answer that was waiting. So sound peers seem late.
2. Each late peer has its whole queue planned again, and is looked at in every tick. That makes the placer slower still.
3. Their lots want stand-ins, the ration for those runs out, and the lots are parked. `waits_for` called that "short of peers", though the peers were "working". It now says "to try again".

In machine 315's dump the placer is in that pass, and 188 calls wait for it, some for **7 minutes**. On the worst machine `waits_for`, which each tick writes, stood still for over a minute.
The three steps are read from the code: no record says why a lot was parked.

## The fix

The placer takes all the events that wait, then the tick, and only then makes one pass: `TestEventsThatHaveWaitedShareOnePassOverTheQueues`.

No simulation had shown the fault, since computing takes no simulated time. [A patch](../../experiments/load/starved-placer.patch) has the placer sleep for a multiple of the processor time that it uses:

    git apply experiments/load/starved-placer.patch
    STARVE=400 go test ./internal/bridge -v -run TestTheModel -model 500

These are the seconds until the owner had stored all its partners' parcels. Each is one run, and a second figure is for seed 2. The host was busy, so the multiples are rough.

| the placer is slower by | 100 | 200 | 400 | 800 |
| --- | --- | --- | --- | --- |
| `bec88d65`, the earlier half | 454 | 472 | **31 of 499 in an hour; 916** | |
| `b64448ef`, this half | 461 | 510 | **none of 250 in an hour; 1,831** | |
| only a rest after each tick, of three times its length | | | 768 | |
| one pass for all waiting events: the fix | | | 493; 607 | **1,383** |
| both | 460 | | 557; 497 | **1,045** |

The rest was left out, since it gained only at 800. With both, 1,600 took 3,449 s: **the fix moves the edge, and does not remove it.**
The real multiple is not known. A bridge with 7% of a core that is three times slower is at 40. The few samples from `perf` give its placer a small part of that, which would make it some hundreds.

On [the rig](../quorums-first.md#the-rig) of 24 machines with 150 blocks each, where no placer tips over, it gains nothing and may cost a little.
In turns, the last block was stored at 53, 43 and 49 s with the fix, and at 43 and 41 s without.

## Worse machines, or worse code?

The fault is in both builds, and in the model both tip over between 200 and 400. In the load's first 200 s, the 16 machines whose pulses came latest gave their bridges 15 to 20% of a core in the earlier half, and 8 to 17% in this one.
So worse machines met an old fault. But larger parcels also delay the median one, from 328 s to 412 at a multiple of 100. That is a regression, and may be why the load was behind at 300 s.

## Why deputies did not end it

Most did take over, from about 430 s. Machine 227 stored next to nothing, yet the builders that had it as first owner, 0 to 249, ended with a median of 1,986 blocks of 2,000. The others had 1,115.
In three teams the deputy was behind as well: 462 and 212, 315 and 65, 378 and 128. A block has items at a fifth of the teams, so three leave half of the blocks unstored, which fits.

- **Nobody stands in for a slow team.** A backup goes only to the deputy, and only once.
- **Builders seldom give up,** since any parcel's headway starts every partner's three minutes again.
- **`waits_for` misleads.** It calls a parcel unstored until its owner reports, even if the backup has stored it.
- **Nobody stands in for a slow builder.**

The test has thin lines in place of full cores:

    go test ./internal/bridge -run TestATeamOfTwoSlowBridgesHoldsUpNoBuilder

## What might work

The first two were [built since](../moving-parcels.md), in other forms.

1. Hand what a backup leaves unstored to a bridge of another team, and then the next, at doubling intervals. All builders must choose the same one, or its batches are slivers.
2. Time an answer when it arrives, and have a pass look only at as much of a queue as fills a batch.
3. Report a parcel's bundles as they are stored, to win the median back.
4. Let a bridge that has finished take over the end of a slow builder's range.
