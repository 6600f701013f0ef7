# A slow machine gives its slice away

**Decision.** In a run on several machines, one that has read under a third of what another has stops its bridge, and the other runs its slice. This is the lab in an operator's place. Bridges know nothing of it.

## The problem

One machine in 100 to 300 gives the lab's process a tenth of a slow core. On 300 machines, that one's bridge had stored 21% at 600 s, and never ended. Every other slice waited for its source until 300 s.

| option | verdict |
| --- | --- |
| [the earlier backups](the-feed-for-slices.md#backups-for-a-slice-that-lags), started by the share that is stored | five of their six slices lagged for their peers, and the slow bridge went on starving its source |
| **by the share that is read, and the slow bridge stops** | chosen. Only reading is up to the machine |
| a quarter to each of four fixed machines | a slow one among them holds its quarter. The slow machine now asks one after another, and only one that has read four fifths of its own accepts |
| a higher priority for the lab's process once its bridge has stopped | not built: it needs root, and only many machines could try it |

The other machine hands back the lab's count of signers, which goes into the slow one's record. So the merge judges the slice as before, and only lists the machine.

`experiments/scale/starved 400 DIR` has 8 machines on four cores, and stops the first one's process for 98% of the time.

| s | the last slice is stored | the median bridge ends |
| --- | --- | --- |
| before, one run | 277 | 157 |
| after, two runs | 115, 90 | 109, 85 |

A second run of the old build had not stored that slice at 320 s, but its cores may have been shared.
What is left is that machine's source, which nothing else can stand in for. Its clients stay starved too.

## What else grew with the machines

| | before | after |
| --- | --- | --- |
| a source's CPU-s for 1,000 slices, three runs. It looked at every locator for each slice; for 100 slices it takes 1.8 | 4.3, 4.8, 4.4 | 2.7, 2.7, 2.6 |
| questions to 32 sources while a slow one is read. A bridge forgot every source's range in case one had gained those blocks, which is 1,000 new connections each at 500 s | 311 | under 64 |
| feeds stopped when the mirrors' stage began. A bridge reads a run again after a failed roll call, so two slices of the 300 never ended, and called dead ports throughout the traffic | | they serve until the machine ends |

A machine of 1,000 builds its blocks in about 35 CPU-s. The bridge's planner and its epochs' hashes each take about 1 s more than at 100, in the model. Both were left.
