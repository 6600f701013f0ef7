# An export, a proxy's refusal and a rate limit stopped the follower

**Found by** two testers (models), on `a598475b`. In each, another program's behaviour had been assumed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--import` called a sound file cut short, at Amsterdam's first block | geth exports the block's access list too | it is read, and dropped | `TestExportedFilesAreImported` |
| status 403 for `eth_config` kept the follower at block 0 | only JSON-RPC's codes with status 200 meant "no such method" | so do the statuses 400, 403, 404, 405 and 501, and those codes with any status | `TestAProxyMayRefuseTheConfigWithAnyStatus` |
| behind 5 requests a second it kept 5 to 17 of 80 blocks that it was served, and advised `--import` | one refusal wasted the 15 answers after it | a call that gets status 429 or code -32005 backs off, up to a second at a time, within its minute. The advice is only for a block that the node lacks | `TestACallWaitsOutARateLimit` |

With the fix, it has all 60 blocks of that run. The backoff is a timer because go-ethereum's client does not show `Retry-After`.

**Cost.** A node that refuses every call for its rate shows as `no_node` after a minute, and not at once.
