# A peer with IPv6 alone never joins a network that lists IPv4

**Found by** a tester (a model). It is still open.

**How it shows.** The bootstrap peers have both families, and settle on IPv4. They answer the newcomer over IPv6, but it stays `joining`, with no neighbours.

**Cause.** A table has one address for each peer. All that the newcomer is told are IPv4, and over IPv6 each peer says that its address is another.

**Why it is not fixed.** Taking that answer for a neighbour would let the peer become an owner that can call no other owner, and that no IPv4 client can read. It would cost a copy of each of its shards.
A real fix is two addresses in every entry, which changes every table and list. No data is at risk: the peer takes none.

**What failed.** I let an answer over IPv6 make a neighbour, whatever address the peer named as its own. On real processes the script then passed, with one neighbour of three.
But a minute later the newcomer was still `joining`, with no history, so the pass meant nothing. It was not kept.

**What changed.** The peer said that no other peer answers, which was false. It now says that it may need IPv4 (`TestAVolunteerIsToldWhatHappens`).

**Test.** `test/system/cases/operator/ipv6_alone.py`.
