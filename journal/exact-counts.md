# Copies are counted for each bundle

## The problem

A copy was whole if it had 31/32 of the median claim. With one owner at 275 bundles and seven at 200, `status` reported 8 copies, though 75 blocks had one. Repair ranked a last copy of
any part under a quarter of a shard as routine, and owners that never copied one bundle of 200 kept their places for good.
The simulation could not see any of it: its shards had 32 bundles at most, where the slack is zero.

## The decision

Which bundles a shard must have follows from the checkpoint, so a claim gives its positions in that list: 4 bytes for a copy without gaps. `holdings.Rarest` counts for repair and for `status`.
`holdings.Expected` is the one place that says which kinds have a list.

| where the positions come from | verdict |
| --- | --- |
| a list request for each claim that differs | no new format, but a recruit's claim changes at every poll of a rescue, and the server reads a head for each entry. `status` still falls back on it |
| a second request, for the claims that have changed | one more round trip, and a cache of the last answer |
| the digest, tried against each run of the right length | exact for one run, and useless for gaps |
| **in the summary, on request** | a peer that refuses is asked again without, so an upgrade can go peer by peer |

Nobody gives positions while a bridge fills a shard. Its sets change with every write and are at their most ragged, and repair leaves it to the bridge anyway. So a load costs what it did.

## What failed

The plan was to believe any audited claim until a pull refutes it, and so delete the median. That failed twice in the simulation.

- A peer that has restarted pulls nothing for 45 s. It believed one invented bundle for all that time, took every honest holder for a laggard, and recruited others: 13 to 30 MB copied in a network of 53 MB.
  A liar that stalls each pull for 5 s could do as much to any peer. So a holder now loses its place only for lacking what the observer itself has. Believed claims count for the rank, the report, and whether a recruit gives way.
- A full peer with a small part pulls nothing at all, so it had only its own count to go by. Holders that were still copying then passed for whole, failed its proofs, and were barred. Shards were still moving after 5 minutes on all 4 seeds.

So the median stays for what no list says: locators, sizes, and a shard that is filling. So do the slack of 1/32, the three quarters, and the rules on items in flight, since they too are about locators.
They can go when locators have a list.

## `status`

A block that every one of its holders calls fresh is left out, or the newest block would make some shard scarce in most censuses. A block that under five of a shard's holders claim is read from one of them.
If it does not come, their copies of that shard are not counted.

## Cost

In one profile of 600 simulated peers that lose a fifth, weighing took 7.2 s where it had taken 4.8, and all of planning 36.8 s against 31.7. That includes the new list of deadlines, at 0.7 s.
The code grew too: exact counts were added beside the rules for locators, and replaced none of them. No load on many machines has been run with them.

## Tests

`TestBundlesThatOnePeerHasAreOneCopy` and `TestAClaimedBundleCountsOnlyIfItComes` in `census`; `long_test.go` in the simulation.

## One count, and the index

`status --check` passed without a quarter of the tiles, and a missing file of pages held back no drop. The planner and the census each had their own comparison of copies, the planner's with four measures.

Pages and tiles now have lists too (`proof/expected`), ordered by block so that a list only grows at its end. The store's manifest, a claim, the census and the bridge all use those positions.
Pages ordered by level, as `index` had them, would have moved every position with each block. `holdings.Whole` is the one count.

| what was there | now |
| --- | --- |
| a holder needed the median count to keep its place | it needs what the observer has. A recruit adds what its nudger has, or a squatter would keep its place for good in the eyes of a peer with nothing |
| the rank counted copies with three quarters of the items | the mean number of copies, which the rarest item cannot pass. So an emergency is proved. One full copy of the locators beside seven with 70% now ranks as 5 copies, not 1 |
| `status` counted a copy with 31/32 of the usual locators | it needs all. If one falls short while a bridge writes, peers are asked again without the newest 32 blocks |
| the bridge compared a median of pages with its own count | it subtracts positions |

**Three estimates stay.** The median gives a shard's size in bytes, which no list has and a peer must know before it pulls. It gives `status` the number of locators: to refute one claim of one more would take listing two whole copies.
And three quarters still say when a copy is worth a client's first try, and whether a doubted or overbooked peer's copy is a mere part. Without that last use a doubted peer, which asks nobody, took its part for whole and went on pulling.

### The code did not get shorter

The aim was 2,300 lines fewer in `replica`. This change adds about 100, the index's included. Only one mechanism could go:

| 14 nearly full peers regain 8 copies, on 48 seeds | mean | longest |
| --- | --- | --- |
| with stand-ins | 55 s | 121 s |
| without | 60 s | 186 s |

Without the rule that yields unfinishable parts as well, the mean of 21 seeds rose from 47 s to 74, so that stays. I found nothing else that two mechanisms do. What is left to cut is behaviour:

| mechanism | about, in lines | what would go with it |
| --- | --- | --- |
| mirrors | 750 | the main job's p99 |
| rebuilding locators, with appeals | 700 | lookups by hash would need a bridge after a loss |
| counting hosts, and farewells | 300 | retiring from a network of under 8 hosts |
| a census's care for its own line and reach | 280 | `status` from a home line, or beside a peer |
| a peer's own search for lost blocks | 180 | its warning and its metric |
