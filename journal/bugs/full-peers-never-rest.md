# Small peers went on dropping and pulling after the last write

**Found by** a tester, which was a model, on real processes: 8 peers with room for everything, and 17 with 14 to 24 MB, under a growing chain. They dropped 462 shards in the 7 minutes after the bridge had stopped. Nothing was lost.

**Cause.** [The fix for full disks](full-disks.md). In the planners' simulation, the last pull came 142 s after the last write with its rules turned off, and 436 s with them. A log of every change of state showed four faults.

| fault | fix |
| --- | --- |
| A proof of a part asks owners that are still copying. They failed it for 45 s, and lost their places for 5 minutes | a lack counts against a holder only once all places claim whole copies |
| Full peers stood in although others had room. Those then saw eight nearer owners, and did not take the shard | a peer stands in only if under 8 hosts have a place or room |
| So the hosts with room ran out of time, and the shard seemed to have nowhere to go. Full peers gave up whole shards for it | a host with room counts, even if the walk has passed it over |
| A proof ended the state *yielded*, so the peer gave itself a place again. It stood in and began a proof by turns, five times a second | it remembers that it has no room |

**After.** The last pull came at 131 s on average, on 8 seeds. Of two real runs, the one before the fix was still moving 30 shards in half a minute when it ended, 280 s after the last write.
The one after it was quiet from 125 s on, but for 3 drops at about 270 s.

**What failed.** The last three fixes alone left the last drop at 400 s. Excusing only holders that are not whole left some seeds there too, since a part passes for whole where most have one.

**Tests.** `TestSmallPeersComeToRestSoonAfterTheLastWrite` failed on its 4 seeds before. It passes on 47 of 48: on seed 41 one part is dropped late, and nothing is pulled.
The two tests of full disks pass on 48 seeds each, with seed 31, and have 8 copies in 133 s at most.

**A check that was wrong.** With the changed decisions, the simulated day of seed 2 met a partition that left eight honest hosts on the counted side. One was full, and could drop nothing without eight others.
The check wanted an eighth copy on it. It now excuses a host in just that case, as the guarantee does.
