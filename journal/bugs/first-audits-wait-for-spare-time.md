# A new devnet took minutes to count its copies

**Symptom.** The dashboard's test waited 180 s in vain for "Every shard has 8 copies", on a devnet of 16 peers and 30 blocks. Each peer audited one partner in 10 s, which is the least share.

**Cause.** There were two.

- A process counted as starved whenever it waited three times as long as it ran. These peers ran for about 30 ms a second and waited for 100 to 130, since they wake together. The share halves in 1 s and doubles in 10, so it stayed at its least.
- First audits drew on that share, though a peer counts no copy until it has audited the holder.

**Fix.** A process is starved only if, besides, the cores that it may use are idle for under a quarter of one core's time. A container that has used up its quota has no idle core, whatever the kernel's counts say.
A partner's first audit waits for spare time only while a bridge fills the peer. It happens once for each partner, so that work is bounded. In a backfill every peer meets new holders at once, and the share still spreads those audits out.

**Measured,** in one run each, side by side, on four cores of a busy machine, with a tenth to a quarter of a core idle:

| build | peers that count 8 copies of every shard |
| --- | --- |
| before | 6 of 16 after 18 s, and 9 after 51 s |
| after | 10 after 6 s, and all after 18 s |

So little was idle that this gain must be mostly the second change's. The first is tested only on made-up kernel files.

**Not chosen.** A least absolute wait would be one more threshold, where idle time is the exact answer. First audits that never wait would cost a loaded core of 20 peers some hundreds of megabytes at once, by estimate.

**Tests.** `TestAProcessWithAnIdleCoreIsNotStarved`, `TestWhoIsAuditedOutOfTurn`, and `test/clients/dashboard.test.mjs`.
