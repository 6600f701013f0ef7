# Anyone who reached the feed could shut attesters out

**Found by** a tester, which is a model. I found the second and third ways by reading.

**How it showed.** 1,100 index votes with no key, each sent again every 20 s, kept restarted attesters from connecting. No block became final.

**Cause.** The server never closes a connection that waits for it, and nothing bounded how many did. There were three ways to keep all 1,024:
a vote that waits for news, a request for a block that waits for a core, and cheap requests less than a second apart.

**Fix.** An attester shows a signed pass, and has a lane of its own. All others share one. A lane bounds the votes that are held, the requests for items that wait, and those being built, for which a new block waits too.
While a newcomer waits for a place, each request is its connection's last.

**Tests.** `TestVotesWithNoKeyHoldFewConnections`, `TestAnAttesterReadsBlocksWhileStrangersFillTheirQueue` and `TestBusyCallersGiveUpTheirConnections`.

**Cost.** The node checks one signature for each of an attester's requests. An attester reads at most 32 blocks at once. With over 1,024 callers, those of a gateway connect more often.

**What would not do.** Checking a vote's key, or its signature: both are in every checkpoint. A flood that fills the line or the kernel's queue is still for a firewall.
