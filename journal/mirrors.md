# Mirrors

**Problem.** The slowest 1% of traces belong to clients with no good holder near them. The durable 8 must stay blind to where
peers are, so a site with a twentieth of the peers has no copy of two shards in three. Volunteers leave most of their disk idle.

**Decision.** Peers keep extra copies where `hint.Holders` expects them, through repair's planner and sync.
[The rules](../docs/protocol/mirrors.md). All figures below are from simulations, on a busy machine.

## A mirror is surplus that is kept current

Repair already had a state for a copy that nobody may count, and that goes only on the proof of 8 owners. A mirror is claimed as
that, with one more flag. So "never counts toward a proof" and "is handed on while scarce" needed no new code, and the folder needs no mark.
The flag is needed because surplus does count toward a shard's rank, and toward the median that defines a whole copy: a half-filled mirror would lower it.

The price: a retiring peer proves its mirrors too, and a mirror's room is freed only when its shard has 8 audited copies.
Mirrors stop at 70% of the capacity, so durable data has 30% in hand meanwhile.

## Following two owners

Surplus is walked: all 8 owners are pinged, polled and audited. A peer at a small site mirrors shards of up to 256 peers.
A mirror follows two owners instead, preferring those already watched, and walks only if neither vouches for it. A peer watches 13 to 16
others, with mirrors or without. Walking every mirror was not built. When every other copy is killed, whole peers are back at 5 copies
in 15 s and at 8 in 48 s (`TestAMirrorIsRescuedWhenEveryOtherCopyIsLost`).

## Where they go

The first rule gave each site up to three holders, among the nearest 128, 48 and 32 peers. Two simulated seeds missed the p99 by 50 to 100 ms. The lab was then
made to say why each of the slowest 1% was slow (`slowest.txt`), and that showed four causes, not the one that we had assumed.

    tracewell lab generate --out w --blocks 300 --head-start 10s --settle 0s --clients 1500 --rate 120 --duration 60s --seed 3
    go run ./workloads/simulate -workload $PWD/w

Seed 3 has three hosts in `south`. One run each, with 4,786 warm requests; a rerun of the fourth row gave 290. Each row adds to the one before, and the client is the same throughout.

| step | p50 / p99, ms | mirrors | of the slowest 48, with no near holder |
| --- | --- | --- | --- |
| the first rule | 155 / 419 | 3.2 | 28 |
| [true hints](places.md#hints-that-were-not-true) of liars and lines | 148 / 358 | 3.3 | 25 |
| two holders a site among the nearest 256, and at most 5 mirrors (`b7d8d8c`) | 146 / 314 | 4.4 | 0 |
| **a fast mirror where the near lines add up to under 45 Mbit/s** | **146 / 286** | 4.5 | 0 |
| the same without third copies | 147 / 302 | 3.6 | 0 |
| the same with at most 4 | 146 / 311 | 4.0 | 0 |

Seed 2, with one or two hosts in `south`, went from 153 / 371 to 142 / 273.

- **Depth.** The nearest 128 of 500 peers are one quarter of the key space. A site of a dozen peers often has nobody in it, and then lacks a quarter of all shards.
  That is a gain of small networks, and of small sites in large ones. The rule takes 12 µs.
- **Slow lines.** Once every site had holders, the tail was long traces whose near holders all sent at 10 Mbit/s. A fast peer is *added* to those, and never takes a slow one's place.
  So a line that is measured anew, or a liar's boast, moves no copy that clients count on.
- **A budget.** On `cities` the first rule kept 13 to 14 mirrors. Now needs are ranked and the greatest are met. Remote sites come first, since without that the crowded ones, which come early in a walk, use it up.

`experiments/mirrors` compares rules in a model, with the lab's peers and fitted places. On `cities`, at 2,000 peers and four seeds:

| rule | modelled p50 / p99 | mirrors |
| --- | --- | --- |
| none | 127 / 415 | 0 |
| the first rule | 89 / 315 | 16.1 |
| 5, first copies first | 102 / 332 | 5 |
| 5, remote sites (80 ms) first; with 60, 100 or 120 ms the p99 is 318 to 322 | 107 / 317 | 5 |
| 4, remote sites first | 110 / 325 | 4 |

The model was wrong about `wan`: it gave 300 to 309 for every rule with two copies a site, and 4 ms for fast mirrors, where whole clients gained 28. It has no popular blocks and no overflowing queues.

### At other sizes, and when things go wrong

One run each. All answers were right, and no stored transaction was refused. Unless a row says otherwise they are of seed 4, with `--rate 100 --duration 42s --clients 1000`, on which the first release has 203 / 544.

| case | p50 / p99, ms | mirrors |
| --- | --- | --- |
| seed 3 after a real load, in place of the head start | 148 / 304 | 4.5 |
| 2,000 peers, seed 5, 15% churn: head start | 144 / 252 | 4.3 |
| the same after a real load and real copying | 149 / 266 | 4.7 |
| 300 peers and 3,000 blocks, with room for mirrors in the proportion of the full size | 140 / 313 | 3.3 |
| `cities` | 123 / 345 | 4.2 |
| no mirrors | 159 / 469 | 0 |
| every mirror deleted (`mirror_fault`) | 161 / 541 | |
| every mirror false | 164 / 576 | |
| tight disks, 160 peers, a real load | 149 / 418 | 0 |
| all of `asia`'s hosts killed, while its clients go on asking | 144 / 745 | 3.1 |
| all liars `sly`, two runs | 172 / 530, 171 / 470 | 4.5 |

- **The head start flatters** the p99 by about 15 ms. After a load, uplink hints are wrong for the first minute, and so fast mirrors are not yet where they should be.
- **The wait for mirrors** after a load took 275 s at 500 peers and 150 s at 2,000. Large sites are filled in 70 s, but each of `south`'s dozen peers has hundreds of shards to pull.
  The earlier real runs, which missed the p99, had cut it to 120 s. That is their likely cause; they were not run again.
- **At full size a site with a twentieth of the peers has room for about one mirror of a shard**, not two. So a peer takes its site's only copies first. Hints do not say which it lacks.
- **`sly` peers** all claim the largest site, where they count as holders and keep honest mirrors out. Only 11 to 16% are marked, since most witnesses are too far off to tell.
  Marking at 1.5 times the round trip plus 20 ms caught 39%, and gave 433 ms. It also marked more honest peers, and `cities` went from 345 to 370, so it was not kept. Witnesses near the claimed place would be the better judges.
- **On `cities`** most of the tail is clients that expect a mirror which is not there. One changed mark moves several mirrors, and each takes 45 s to begin. With the head start's marks made by five witnesses, and not one, the p99 was 354 (361 with the stricter marking), so those are not the cause.
- A run of 5,000 peers was stopped before it ended.


## What they cost

**Copying.** `go test ./internal/repair/sim -v -run Upkeep -args -upkeep 8h`: 160 planners, four sites, no liars, and hints that spread at once. It counts item bytes only,
scaled to 1.35 GB a peer and 15% churn. A run has about 180 deaths, so differences under 0.07 are noise.

| Mbit/s a peer | lifetimes with no memory | Weibull shape 0.5 | mirrors a shard |
| --- | --- | --- | --- |
| no mirrors | 0.57 | 0.57 | 0 |
| newcomers mirror at once | 0.96 | 0.88 | 3.3 to 3.6 |
| after 1 hour | 0.96 | 0.80 | 3.2 to 3.5 |
| after 1 hour, and no stand-ins | 0.93 | 0.69 | 3.2 to 3.4 |
| **after 2 hours**, three runs of which two are of the final code | 0.88 to 0.90 | 0.74 to 0.77 | 3.0 to 3.7 |

Headers, pings and audits come on top. If they add a tenth and 0.06, the totals are about 1.05 and 0.9: inside the limits of 1.25 and 1, and short of the aims of 0.9
and 0.6. That is an extrapolation. **No run of whole peers at this size was made.** About 1% of the expected mirrors are not whole at any moment.

The wait applies only to an empty peer that joins a network which has mirrors. A fixed uptime would leave a new network with none.

That table is of the first rule. The present one, by the same test over 8 to 12 hours, and by `experiments/mirrors -churn` at 2,000 peers with 0.57 added for the durable copies:

| Mbit/s of copying: planners; model | no memory | shape 0.5 |
| --- | --- | --- |
| `wan` | 0.93 to 1.09; 1.02 | 0.80 to 0.84; 0.81 |
| `cities`, 5 mirrors | 1.15; 1.16 | 1.02; 0.92 |
| **`cities`, 4 mirrors** | 1.12; 1.06 | 0.85 to 0.91; 0.86 |

A block takes [about as many bytes on the wire](pull-bytes.md) as on a disk, and whole peers spent 0.03 to 0.07 on all else. So the totals are at most about 1.2 and 0.98.
A mirror costs twice what replacing its deaths would, since a rule with no memory also moves it when a nearer peer joins or an owner changes. Ranking peers by age would end that, but ages can be claimed; it was not built.
A probation of 6 hours saves 0.05 at shape 0.5, and leaves under half of the peers to mirror when lifetimes have no memory.
In one run at shape 0.5 a shard seemed to stay at 7 owners. That was [a stale summary](partitions-and-floods.md#a-shard-that-stayed-at-7-owners).

**Disk.** 4 to 4.5 mirrors a shard took the lab's folders from 700 to 1,030 MB. After ten hours of churn the planners' disks have 16 to 19 copies,
against 10 without mirrors, since unwanted ones stay while there is room.

**Traffic and CPU when nothing changes.** 200 peers with a head start, in their first 50 s: 191 kbit/s against 187, and 129 CPU-s against 115.
Choosing was 11% of that run at first. It is 4% since a look is skipped unless the peer's own region has changed, a far shard is ruled out by its first 16 peers, and nearness takes no root.

## What went wrong

- **Hints and repair disagree about the 8.** A peer that is failing in the hints, or a newcomer left in reserve, moves the rule's eighth owner to a peer that has nothing.
  Such a peer now stands in with a mirror. At first stand-ins followed like other mirrors, and true owners stayed uncounted until nudged: 6.9 durable copies in the lab, against 7.7 once they walk.
- **A shirker cleared itself.** Once failing, it is expected to mirror nothing, so it lacked nothing. What was expected of it is now frozen while it fails.
- **False mirrors.** Mirrors are audited apart, since a peer with many could otherwise pass while it discards what it owns. But then a false mirror never made its claimant fail, and
  could make true copies look partial for good, or hide a loss from `status`. A claim now falls with the audits that cover it. The lab's `misroute` makes such claims.
- **Wrong guess:** a run with 15 durable copies and 1 Mbit/s of upkeep looked like mirrors wobbling. It was the same without them: tables collapsed when all peers started at once.
- **Not built:** filling before offering. A newcomer is asked for its mirrors while it fills them. Offering later would make all peers of a new network choose as if alone.
