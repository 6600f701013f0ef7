# The hard tenth

**Question,** written before the run. Peers now fill their places outside repair's share of the core, recruits obey the holder's count, and the bridge has a new check of what is stored. Each was timed on one machine only, and three earlier rules that passed there failed on a hundred. On 100 one-core machines, through a surge, a power loss, a partition and three waves of deaths, does the load keep its pace, does repair reach 45 items a second, and do clients keep their answers?
