# A peer retired on seven hosts while an eighth was copying

**Found by** `blackbox extremes`, once in five runs on crowded cores. The last holder exited with 0, and 125 items were on 7 of the 8 other hosts.

**Cause.** A holder that needs over 135 s for a shard loses its place, so that a faster host can take it. In a network with no further host that left seven places, and a retiring peer makes do with all who have places.
The simulation shows it on every seed, with a newcomer on 1 Mbit/s. The drill's logs are gone, so that it was the same there is an inference.

**Fix.** With under 8 places, a retirement also waits for a host that owns the shard, passes audits and is still copying. That is the host's own word, so the wait ends 15 minutes after the retirement began.

**Rejected.** Waiting for as long as the part grows. A slow peer copies one shard at a time, so its other parts stand still. And a liar could grow by a byte for ever.

**Test.** `TestARetirementWaitsForASlowEighthHost`.

**Cost.** Where under 8 hosts qualify, a slow host or a liar can add up to 15 minutes to a retirement. One that is slower still finishes from the seven.
