# Peers waited on each other's old word that a load went on

**Found by** a developer (a model) who ran each workload of CI many times, to see how near it comes to its limits. `small/junk` must end with 5 honest copies of every item.
It had 8 in 68 runs of 74, and 5 to 7 in the rest. With no repair at all it has 4, so it could fail by chance.

**Cause.** A peer leaves repair to the bridges while most of its partners say that they are filling. A load ends for all at once, and each then has only summaries from before that.
It asked for new ones when a pong showed a change, and no sooner than 10 s after the last. A count of calls by the second showed most audits and nudges starting 7 s late in the bad runs, a second before the sweep.

**Fix.** For 10 s after its own filling ends, a peer asks again, every 2 s, those who say that theirs goes on. A busy peer does not, since it counts as loading anyway.

**Cost.** Up to five more summaries from each partner when a load ends, or passes a peer over. It is one or two when it has ended for all.

**Test.** `TestRepairBeginsAsSoonAsALoadIsOver`, in `internal/replica/repair/sim`, fails on all of its 16 seeds without the fix. With it, `small/junk` had 8 copies in 52 runs of 52.
