# A liar could aim 85 KB of a client's padding at a third address

**Found by** the project's own records.

**Cause.** A caller with no token paid for a long reply with padding, at any address that a peer had named.

**Fix.** A long call to an address from which no token has ever come first asks for one, with the empty ask of enlisting. Released peers answer that already.
The fetch planner counts such a peer's time from when the real request goes out. Padding is left for short replies, in one datagram, and for tokens that have lapsed or been refused.

**What failed.** Sending the request itself unpadded, or padded to one datagram. At ten times a 5 Mbit/s uplink, 78% and 76% of it stayed useful, where 80% is promised.
Unpadded, one lost hello also made it four round trips.

**Cost.** A round trip for the first long read from each holder. The table in [paid-flights](../paid-flights.md) puts that at 47 ms of 146, at 60 ms. A lost first ask costs 0.4 s, which padding used to cover.

**Tests.** `TestAnAddressThatNeverAnsweredIsSentLittlePadding` and `TestAFirstCallTakesTwoRoundTripsAndNoPadding`. The tests of padding keep their limits, and now start with a lapsed token.
