# A census on a modest line called a sound network lost

**Found by** a tester, which was a model, on real processes. With 12 peers, 700 blocks, 16 shard bits and 2 Mbit/s down, `status --check` said that 11 peers had failed, and exited 4 with `lost`, `scarce` and `full`.
A bridge on such a line published 55 blocks again.

**Cause.** Up to 64 peers were asked at once for summaries of 0.3 to 0.5 MB, each within a flat 10 s. A timeout counted against the peer, and what was not seen counted as lost.
The census's audits, listings, sampled locators and vitals had the same fault, at any sharding: 13 peers with blocks of 150 KB were too much for 1 Mbit/s. So was a line that was cut in the middle of a census.

**Fix.**
- A reply about holdings earns a second for each 8 KiB, and its waits for the asker's line do not count. Repair's polls gain that too, up to a minute.
- Every question of a census goes through `line.ask`. Pings to random peers, and the transport's own queue, tell whether the line had room. A question that ran out of time without it is put again among a quarter as many, and at last alone.
  If it fails alone while the line is down, or has never carried 64 KiB/s, there is no census: `status` exits 1, and a bridge does nothing.
- Peers that fell silent or were busy do not count towards the half that a bridge needs. If they are the most, `status --check` says that it cannot tell.

**Rejected.** A width taken from the measured downlink: small replies measure the demand, and not the line, so a large census would never widen. The transport's lateness as the sign of a queue: a few peers can raise it.
Summaries by groups would be far shorter, but the census reports by shards, and earlier peers refuse a grain.

**Tests.** Those in `internal/replica/census/line_test.go`, which all fail without the fix. The tester's case exits 0 in 20 s, and at 1 and 0.5 Mbit/s in 57 and 114 s. A peer with `--upload-limit 350kbit/s` passes in about 20 s, and one with 100kbit/s in 30 to 43.

**Cost.** Six pings a second during a census. A liar that sends the longest summary at 8 KiB/s delays a census by 10 minutes for each try, and keeps one of a peer's 32 polls for a minute, where both were 10 s.
On a full line a peer that stalls is asked up to four times.

**Left.** A following bridge still reads every summary each minute or so, which takes a third of a line of 2 Mbit/s in that network.
In three runs of four, such a slow peer still failed 10 s after its restart. Its summary was late, probably behind its partners' audits, so its copies went uncounted in that census.
