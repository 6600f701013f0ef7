# Two fuzz targets of summaries failed within seconds

**Found by** a reviewer, which is a model.

**Cause.** `FuzzSummary` and `FuzzRequests` asked that all that is accepted encodes to the same bytes. But [the protocol](../../docs/protocol/repair.md#summary-0x30) ignores a request's blocks and the tallies of flag 8,
and a peer is filling if any claim says so. The decoders follow the protocol, so the tests were wrong.

**Fix.** The tests cut just those fields out of the input, and still compare every other byte. The inputs that failed are now seeds.

**Rejected.** Refusing those fields. Peers of the second and third releases send them whenever a bridge writes, so in a rolling upgrade honest peers would fail each other's audits.

**Cost.** None.
