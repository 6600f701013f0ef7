# A staggered restart of every peer makes new copies

Found by a tester (a model).

**How it showed.** Of 22 peers, all stopped, and were back within 38 s. There were then 12 to 18% more durable copies. Within 24 s it was 3%, and at once none.

**Cause.** Not traced. A guess is that the first peers back remember their small table, and so take too wide a radius.

**Since [repair follows change](../repair-by-change.md),** the tester's script counts 173 copies before and after. Which change ended it is not known. The simulation has not shown the fault, so `test/system/cases/operator/staggered_restart_copies.py` stays as its test.

**Open again.** Since shards are kept on their whole region, the script waits until the count is steady. In one run it then rose from 272 to 284, and stayed at 272 with no restart.
