# A line stood idle for half a minute after its congestion had ended

**Found by** CI: `TestManyPeersShareOneBottleneck` carried 19.1 of 30 Mbit/s, against a limit of 21.

**Cause.** Pieces that are pulled again do not wait at [the breaker](../one-bottleneck.md), so later pieces wait for them. That debt was kept as a time, at the rate of the moment, and had no bound.
At the least rate one lost first window costs 48 s. A trace showed it: 20 s after the line had widened, the peers were allowed 100 Mbit/s together, and asked for 22.

The third release has the same breaker. It passed because 8 of the 100 peers never arm theirs, and so filled the line. Changes to the uplink's pace have since lowered the figure in steps: from 27.3 to 25.5 at `bace4969`,
and from 26.2 to 23.6 at `cf3e76b8` or soon after. That they slowed those 8 peers is inferred, and was not traced. `Endpoint.Congested` came later, and moved nothing.

The debts also hid a second fault, by spreading the peers out in time. Without them all rates grew together until three calls had been late, were halved down to the floor, and grew again, every 20 s.

**Fix.** Each row adds to the last one that was kept.

| breaker | runs | Mbit/s: mean, deviation, least | late pings: mean, most (limit 0.1) |
| --- | --- | --- | --- |
| `ba63e99` | 40 | 27.3, 0.8, 23.9 | 0, 0 |
| `1290f329` | 40 | 23.6, 1.9, 17.2 | 0, 0 |
| before the fix | 40 | 23.9, 2.2, 15.9 | 0, 0 |
| the debt shrinks as the rate grows; **not kept** | 18 | 29.3, 1.2, 26.2 | 0.07, 0.17 |
| the debt is 2 s at most | 16 | 25.3, 1.8, 21.3 | 0.07, 0.12 |
| the rate stops growing at the first late call | 20 | 26.3, 1.5, 23.2 | 0.005, 0.03 |
| no further cut while the queue shrinks; **not kept** | 20 | 27.5, 0.9, 25.9 | 0.02, 0.14 |
| a cut keeps 70%, not half; **not kept** | 24 | 27.0, 0.8, 25.6 | 0.03, 0.12 |
| a cut is as deep as the call was late, up to half | 75 | 26.3, 1.2, 23.8 | 0.006, 0.07 |
| growth slows as the queue builds | 150 | 27.9, 1.1, 24.0 | 0.003, 0.05 |

On other traffic, `small/bottleneck` refused 23 to 27 of 256 requests in 12 runs, and `TestAuditsGiveWayOnASharedLine` met a full queue with 0 to 7% of its pings, where it was 3 to 13%.
`long/bottleneck` refused as many as before, 176 and 177 of 1,898 against 177. Its warm median was worse: 578 and 643 ms in two runs, against 467 in one.

**What is left.** A breaker is disarmed two minutes after the last heavy loss, even if it is what prevents the losses. Peers that pull without end then fill the queue again, before and after this fix.
To stay armed while it cuts, a breaker would have to tell a full line from busy peers without any loss.
