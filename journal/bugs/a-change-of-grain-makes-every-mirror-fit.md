# A change of grain makes every mirror fit (open)

**Found by** a model, in two hard tenths.

**How it showed.** Machines that had lost power counted 400 to 1,900 mirrors for 10 to 45 s, where others had about 40, and up to 4,000 as due. They stored few more items.

**Cause.** A restarted peer's table is thin, so it begins at a coarse grain, and changes to the fine one as the table fills. `regroup` makes its shards anew, with no size until they are assessed.
Mirrors are fitted earlier in the same plan, by the mean size of the owned shards, which is then zero. So every level fits. A peer whose table is thin, or that takes itself to be alone at its site, has about a thousand
choices, and begins at once each one that has lost a holder since its last look. The next plan knows the sizes, and evicts them all.

One planner with a real table and scripted partners began 919 mirrors of 4 MB and had 277 more due, on a disk of 350 MB. That took 16 MB for one plan.
On a restarted machine of a later tenth, 10 of 20 peers had over 200 mirrors due at some time. Two showed one plan's counts, at a coarse grain, for over a minute after their tables were full, though all their plans took under 2 s
of processor time. So they seem to have made no plan for that long. Why is not traced.

**Fix, not applied.** [sized-groups.patch](../../experiments/mirrors/sized-groups.patch) gives a regrouped shard the size of what is held. That planner then begins none. It changes what repair decides, and no tenth has run with it.

**A second fault, with no fix tried.** While over a third of the table is missing, all that is known passes for a Sybil cluster. The planner then watches 123 peers in place of 36, and asks far ones to hold its shards.
A peer could remember the network's size across a restart.

**Tests,** expected to fail. `TestAChangeOfGrainBeginsNoMoreMirrorsThanFit`, `TestATableThatIsStillFillingMakesFewPartners`.
