# Tenths before and after the work on speed

**Question 1,** written before the run. `7ad26e85` has never run on many machines. In the release's hard scenario, with no partition, what do its load, its repair and its clients' waits come to, and where does a core's time go? That is the baseline for the changes that follow.
