# The new load on many machines

**Question.** The bridges' shuffle, the peers' patience, placement and the store have all changed since `ba63e99`, and have run only on one machine, mostly in models.
Does a tenth of the full test now load within 500 s and keep every promise through its faults? If so, does half, which collapsed at `ba63e99`, reach its sweep?

One machine cannot say. A tenth needs 100 cores and 400 GB of disk, and what is in doubt is how a bridge, 20 peers and the kernel share one full core.
100 machines are the fewest that can be compared with the release's run.
