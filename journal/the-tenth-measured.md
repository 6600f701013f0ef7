# The tenth, measured from inside

**Questions.** [The last tenths](tenths-of-today.md) loaded late, made no mirrors, and collapsed after their partition. Fixes that worked on one machine did nothing on a hundred.

1. Which work fills the cores in each phase, and which packets? Why does it go on after the partition?
2. Why are no mirrors made?
3. What does the bridge of a slice that lags wait for?

One machine cannot say. A tenth takes 100 cores and 350 GB of disk, and its tunnels and host take a third of each core.
