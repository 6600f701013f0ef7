# A peer that served only auditors counted as a copy

**Found by** the lab: runs with `--as sly` ended with items on 3 or 4 honest hosts. It was shown with whole peers on the simulated network.

**Cause.** An audit gave itself away four times: by its mark, by its class, by asking for no offer, and in a spot check by naming the oldest checkpoint that has the block. Proofs, bridges and `status` read in the same way.

**Fix.** All of them now [begin as a client does](../../docs/protocol/repair.md#audits). A client can be told "busy", and to fail a peer for that would add repair to every overload. So the read is then made again as upkeep, and

| for | such a peer |
| --- | --- |
| a proof | has not passed, so no copy goes |
| repair | counts for 5 minutes, and for longer only while most others do the same or the auditor has a queue |
| a bridge, and `status` | [counts only while most others do the same](always-busy-counts-as-a-copy.md) |

The mark also kept a cache from passing. A proof still has every item shown from the disk. An audit can now be answered from a cache, which is no more than relaying could do.

**Cost.** Audits rank with clients on both lines, and count among the bytes sent to clients. A retirement waits while its holders turn clients away.

**What cannot be mended.** A peer's address is public, and a liar can serve just the hosts that have peers. A second socket and key would not hide that, and were not added. Only a reader elsewhere can find it out, as `status` does,
and holders cannot take a stranger's word against a peer.

**Tests.** `TestAPeerThatServesOnlyAuditorsFailsItsAudit` in `internal/replica/audit`; `TestPeersThatServeNoClientAreReplaced` and `TestNothingIsHandedToPeersThatServeNoClient` in `internal/replica/repair`.
`TestAnOverloadOfEveryPeerCondemnsNone` is their control.
