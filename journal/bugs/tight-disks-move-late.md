# Shards on tight disks moved minutes after the last fault

**How it showed.** `TestTightDisksHoldEightCopies` failed in 2 runs of 59, and in 2 of 98 with every change of custody printed. My guess was that spare copies never settle. They do: the two runs had two other causes.

1. **A peer took a shard that its summary said it had no room for.** The summary rounded its free room down to three significant bits, and `placement.Fit` did not. So nobody nudged it.
   Its search for lost blocks, every two minutes, made it look at the shard, and it took it then. The ninth holder dropped its copy, and took another shard with the room.
   Both now go by the rounded figure, unless the shard has too few hosts with room.
2. **A dead holder's mirrors moved 45 s after its places.** The choice of mirrors followed the table, which keeps a silent peer for 90 s. A peer that then became its site's only copy of eight shards dropped others to make room.
   A partner now leaves that choice when it loses its places.

`TestFitIsStable` checks the first rule.
