# Sparse regions set a load's end

**Decision.** A bundle whose own peers would make its quorum far later than the bridge's others may get it on any five of the nearest 24 hosts. It still goes to its nearest eight, and [the bridge waits for five of those](review-of-the-last-changes.md#fast-liars-make-a-spread-quorum).
The gain is from a model. [three-hundred](three-hundred.md) has the real runs.

## The problem

On 300 machines, 90% of the slices were stored at 518 s. Slice 113 had 29% of its bundles at 610 s, and 82% at 850. Its machine was of the usual speed, and had read everything by 150 s.

Identities fall at random. Around that slice, seven honest peers were each due 441 MB, where the median peer has 186. Four of its eight hosts ran at 0.3 to 0.6 of the usual speed.
A full host gives each of its peers the same time, so a peer with twice the share takes twice as long. And they all kept answering, so the bridge counted on them, and nobody stood in.

| by the identities of each size's workload | 100 machines | 300 | 1,000 |
| --- | --- | --- | --- |
| working peers of a slice: least; median | 17; 27 | 11; 28 | 14; 27 |
| MB that the heaviest peer is due | 367 | 441 | 465 |
| peers that are due more than their room | 5 | 36 | 272 |

## The model

    go test ./internal/bridge -v -run TheFleet -fleet workload/scenario.json -fleet-speeds ../../experiments/scale/speeds.txt -fleet-slices 111,112,113,114,149,224,281

It runs the real planners on a workload's identities and liars. A host signs for 6.5 MB/s times its speed in that run, shared evenly among 16 peers or more, and hosts never fall idle. There is no network, and no repair.
With all 300 slices, and hosts of 9 MB/s that do fall idle, its last three were 281, 112 and 113, as in the real run. It is slower than that run in the tail. Its figures are of one run each, and were used to choose the constants.

| rule | the worst of those seven slices, s | the worst of slices 20 to 59; their lots that were spread |
| --- | --- | --- |
| none | 1,151 | 666; 0 |
| bundles and locators, to 16 hosts, if all of a lot's peers lag behind 12 usual ones | 970 | 597; 10% |
| the same, by the median of its peers | 740 | 516; 24% |
| bundles only, after 6 minutes, to 16 hosts, behind 12 | 754 | 536; 12% |
| the same, to 24 hosts | 603 | 556; 12% |
| **the same, behind 10** | **690** | **574; 4%** |
| the same, after 3 minutes | 686 | 546; 9% |

The chosen rule spreads the fewest. A spread bundle leaves parts of shards on farther peers, and the model cannot say what those cost repair.
On the 1,000's identities, in ten runs of 100 slices, the last slice fell from 993 s to 654, and 8% of the lots were spread. That was before the second fault below was mended, which moved the seven slices' worst by nothing.

Locators are never spread. A client that misses a bundle knows that it exists, and searches on.

## Ten signers, not five

[A review](review-of-the-last-changes.md#fast-liars-make-a-spread-quorum) found that fast liars often make five of 24: in its test, 265 of 600 bundles were stored on liars alone, and a bridge that died then would lose them.
So a spread bundle needs ten signers, or five of its own hosts, or five with nobody left to ask. That test then has none on liars alone.
It costs over half of the gain: the worst of the seven slices takes 890 s, against 690 with five and 1,151 with no spreading. The second run on 300 machines had five.

## Wrong guesses

- **Counting the peers that still have work.** The first rule spread everything once those were under 16. Slice 113 had 18 for eight minutes, since half of them were busy with other shards. So it began late, and ended at 783 s.
- **Far receipts took the nearest hosts' places.** The first version counted them among the eight, and its test had the nearest eight within the radius, where they get every item anyway. In a sparse region a third of the spread bundles settled on three of them or fewer. A review found it.
- **More offers at once to such a peer** were not built. Its host's scheduler is the limit, and not its window.

## Why a bridge outlasts its slice

It goes on for about 230 s after its slice is stored, where two minutes were intended. That is not waiting: three or four of nine copies are still to be made, and cores stay 88% full meanwhile.
Ending sooner would leave them to repair, [which costs more](first-copies-first.md). It was left.
