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
