# Invented neighbours made a small network seem large to a newcomer

**Found by** repeating `TestABackfillIsNotSentToInventedPeers` on [a change to joins](../what-tables-cost.md), before any release had it. It failed 1 run of 24.

**How it showed.** Among 96 peers with 16 misrouters, honest tables had invented peers in 21 runs of 23, one of them in 26 tables. Before the change they had none. A true peer was missing from up to 47 tables of 80.

**Cause.** To spare a copy of the whole table, a newcomer took its home slice from its first lookup. A misrouter names 32 peers right next to the asker, which made that slice as narrow as the nearest true peer allowed.
The newcomer then copied its true home in small slices, as if they were far ones, and a small copy of a far slice is believed without a ping. Only its own pings take a peer out of its home, so the inventions stayed and spread.

**Fix.** The lookup's slice counts only if it is that of a large network, and three of the peers named in it all answer.

| | runs | with an invented peer in a table |
| --- | --- | --- |
| the lookup's slice is believed | 16 | 15 |
| it is never used | 16 | 0 |
| **it is used if three answer** | 301 | 2 |

The first row had the choice of whom a newcomer pings switched off, which was my other suspect.

**Test.** `TestInventedNeighboursDoNotMakeASmallNetworkSeemLarge`, in `internal/overlay/membership`.

**Cost.** Three pings and a round trip for a newcomer to a large network. One that a liar has misled waits about 4.5 s, for those pings to time out, before its first copy.
