# A bridge on a slow line did not store a large block, and said that all was well

**Found by** a tester, which is a model, on real processes.

**How it showed.** On 1 to 3 Mbit/s a block of 4 MB took 601 s, or was not stored in 18 minutes. `/health` said "all is well".

**Cause.** The bridge took its own line's delay for the peers'. Each late offer opened another, until every peer fell under [its least speed](slow-peers-long-block.md) and dropped what it had.
Health looked only for a lack of peers, and for 30 minutes with no block at all.

**Fix.** The transport tells which callers wait for the line, and that time does not make their offers late. A slow peer cannot feign it, since it would have to take the bytes.
What a full line carries sets how much is on offer. The state is `slow`, with status 503, after a minute in which no waiting item was stored. New blocks and old ones count apart, so the former hide nothing.

The repeats of an offer's request were lost on the full line, and the call ended as silent. Any request of the peer's for that batch now keeps it open.

At 1 Mbit/s and less the transport still sent more than the line carried. Since it paces such lines too, real processes store the block of 4 MB over 1 Mbit/s in 135 s.
In simulation, 1.2 MB over 333 kbit/s takes 96 to 192 s, and took 240 to 384 s without that pacing. On such a line, small blocks can wait over a minute behind a large one.

**Cost.** A new state. A backfill's first 2 MiB go with 4 MiB on offer, and not 10.

**Tests.** `TestALongBlockTakesLittleMoreThanFiveCopiesOfASlowUplink`, `TestALongBlockIsStoredOverAnUplinkOfUnderAMegabit` and `TestSlowPeersStoreALongBlockAndLaterOnesMeanwhile`, in `internal/bridge`.
