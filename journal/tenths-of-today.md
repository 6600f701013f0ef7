# The tenth, after repair's new rule

## With partner bridges

**Questions.** [The last tenth stalled](the-stalled-tenth.md) while repair filled every core. Repair has a new rule since, regions are 16 hosts wide, identities are anchored, and epochs are items.
None of that has met separate machines.

1. Does the load end under repair's new rule, on machines with one core?
2. Where does its time go?
3. What is in the slowest 1% of traces?

One machine cannot say. A tenth takes 100 cores and 350 GB of disk, and the earlier rules failed only where tunnels and a host took a third of each core.
