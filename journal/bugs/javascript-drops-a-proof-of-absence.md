# JavaScript refused an unknown hash if one gateway was slow

**Found by** [the outside check](../outside-check-of-slices.md). The provider gave `unavailable` for 72 of 115 unknown hashes, and the gateways behind it for 10 of 496. The refusal said that every gateway "says not_found".
The checker had excused most of them, since the index lagged. A count by interface showed the gap.

**Causes.**

- It went to the index only after every gateway had denied the hash or failed. One silent gateway took all the time, so a receipt was never `null`.
- While it waits for a slow gateway's checkpoint, the client runs the request at the block that it knows, and a special error hands that answer over. The search dropped that error, and the proof with it. That fits the refusals after only 3 s.

**Fix.** The first denial starts the search of the index, beside the other gateways. A proof of absence, or a guess that was right, ends the lookup.

**Wrong guess.** That the evidence was too large or slow. It has 4 to 12 KB, and a calm network proved 8 of 8 in about 0.1 s.

**Test.** `TestASilentGatewayDoesNotHideThatAHashIsAbsent` fails with either cause. The soak has not run with the fix.
