# Tenths before and after the work on speed

**Question 1,** written before the run. `7ad26e85` has never run on many machines. In the release's hard scenario, with no partition, what do its load, its repair and its clients' waits come to, and where does a core's time go? That is the baseline for the changes that follow.

**Question 2,** written before the runs. The first changes to packets, upkeep, repair, the load and clients were each measured on one machine. Together, on a hundred, do they shorten the load, free the cores and end the surge's refusals, with nothing wrong or lost? A hard tenth answers that against the baseline, and a usual one shows whether they survive a partition and destroyed machines.

**Question 3,** written before the runs. The second pair kept every promise, but a restarted peer reached 131 MB, and waits after the faults rose. Do the later changes keep the gains and mend those, in the same two scenarios?
