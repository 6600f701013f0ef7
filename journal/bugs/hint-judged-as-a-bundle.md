# The lab judged an index hint as a part of a bundle

**Found by** `TestMachines` on busy cores: 65 invalid responses, 64 detected. It recurred in 2 runs of 12, once on a machine that lived.
Both records named block 0, part 0, with the digest of the single byte 0.

**Cause.** A client now probes the index when a locator is denied or late. A `junk` peer answers with the hint "nothing was touched", which is that byte.
A hint has no proof, and only a proved row can show it false. These runs have no index, so nobody is banned, and nothing rests on the hint.
The lab on one machine counts it as a false answer. On many machines it took every reply but a locator for a part of the request's bundle.

**Fix.** A well-framed hint is no suspect. A broken one, and every other reply, still is.
With `locatorPatience` cut to 1 ms, one run had 23 of 82 undetected before, and 12 of 12 pass now. Unchanged, 24 of 24 pass.

**Found by reading.** The probe runs beside the locator's fetch, and the end of either wrote out the replies of both. One that was between its check and its ban
would have counted as undetected. Each is now written when a fetch of its own key ends.

**Tests.** `TestEveryReplyOfALiarButAHintIsSuspect`, `TestAPartIsJudgedAtTheEndOfItsOwnFetch`.

**Still so.** A false hint makes the probe succeed, so the client goes on to search an index that is not there.
Runs on many machines cannot judge rows or pieces. If they get an index, any from a `junk` peer will count as invalid.
