# Slow peers never stored a long block

**Found by** a tester, which is a model, on real processes.

**How it showed.** Peers with `--download-limit 400kbit/s` fetched a block of 650 KB over and over, for 30 minutes. At 1 Mbit/s, each try at 12 MB ended at 11.3.

**Cause.** Three deadlines, none of which asked whether the data was coming. The peer demanded 64 KiB/s of a long item's sender, though its own limit held that back.
The bridge gave an offer a time that assumed 1 MiB/s. The transport gives any call 2 minutes.

**Fix.** Each of them now applies only while it protects someone.

- The time in which the peer's own line holds a reply back does not count. A long item needs 64 KiB/s only while another sender waits for the turn.
- A peer that makes headway tells the bridge every 2 s. At the old deadline the bridge stops counting on the peer, as it did, but leaves the offer open. New blocks still go to that peer if there is no other.
- A batch outlasts its call until another host finds no place.
- Items that have passed their checks are stored when the rest breaks off. So a batch that is slow to replay goes on from there too.

Two slow senders would have ended each other's tries for ever, so one that has given way hurries nobody for 4 minutes.

The first form still failed, for two reasons that the deadlines had hidden. Three slow peers took all of the memory that the bridge's transport has for long replies.
And each "busy" that the others then got counted as one of their offer's four servings.

With 12 MB on real processes it failed once more. As soon as one peer had the block, the others' repair rescued it, and took their lines from the writes that had nearly ended. The two now share their code.
Their audits of that peer took most of the rest. So while a peer's line is full and it has a large item in hand, an audit first waits for up to a minute.

**Cost.** One small call every 2 s for an offer that takes longer than that. The bridge holds a copy of a long item's data for each peer that is fetching it.
A peer of an earlier release says nothing of its headway, and keeps its own deadlines.

**Tests.** `TestALongItemComesOnceHoweverLongItTakes`, `TestSlowPeersLeaveTheSenderRoomForOthers`, `TestAWriteAndARescueOfOneItemShareItsCode`, `TestTwoSlowSendersDoNotEndEachOthersTries` and `TestAPeerThatReplaysSlowlyIsHeardFromAndKeepsWhatItHasChecked`,
in `internal/replica/admit`, and `TestSlowPeersStoreALongBlockAndLaterOnesMeanwhile`, in `internal/bridge`.
`TestASlowSenderGivesWayToOneThatWaits`, `TestOffersThatOutlastTheirCallsKeepNoHostOut` and `TestAPeerThatDripsHoldsUpNoMoreThanOneThatStalls` hold drippers to their old bounds.
