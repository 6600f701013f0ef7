# Events that are not lost, and streams that do not stall

**Problem.** Testers (models) lost events or stopped streams in ten ways, under [the first design](events.md). They had three causes: the cursor moved before the caller had the answer; a cursor was a whole block, and a page one request's work; and a failure was tried again, unchanged and in silence.

## When a cursor moves

| option | verdict |
| --- | --- |
| wait for the two probes that tell a closed connection from a half-closed one | not built: 0.2 s for each poll of such a caller, and nothing for a caller that is further away than that |
| flush the answer, and then look at the connection | not built: a caller that reads its answer and closes at once looks like one that had gone, so it would get repeats |
| look at the connection just before the answer ends | **kept.** Linux shows the end even behind unread bytes |
| over a WebSocket, let a filter's newer poll cancel the older | not built: viem has no poll open between its rounds of tries |
| over a WebSocket, refuse a poll that may be older than the timeout | **kept.** The system does not say when each message came, so a socket notes each second that its process runs |

An answer that is dropped after that look is still lost, and so is one that a WebSocket's caller gives up on before the gateway's own timeout. The protocol cannot tell. The manual's loop makes a new filter from its last log after any error that is no refusal. It gave every log once through a proxy that dropped a third of the answers.

## Where cursors are kept

| option | verdict |
| --- | --- |
| a file for each filter | a stranger could make 32,768 files |
| a snapshot of the table each second | rewrites a megabyte, and gateways that share a folder overwrite each other's |
| a hash table in one file, with two slots for each filter | **kept.** It is at most 8 MiB, and needs no lock. A record's tag comes from the filter's ID, which is not on the disk, so the folder is still not trusted |

A position is saved when the *next* poll begins. Saved with the answer, a kill between the two would lose that answer. The price is that a restart repeats the last answer, if no poll has followed it.

## Large and slow blocks

| option | verdict |
| --- | --- |
| give every read of a stream minutes | a fetch's patience with stalling peers is a share of its deadline, so ordinary blocks would come late |
| keep each stream's unfinished page | 46,000 subscriptions would each replay the block |
| first try within the request; replay apart only a block that had begun to come, or that the budget refused | **kept.** Four such replays at most, shared by all streams, and paid from the same budget |

The same replay holds a block that fills several pages. Other blocks are never cut, so a caller that goes on from the block after its last log loses nothing in ordinary use.
A search's error now names its block, so a stream goes straight to it. Evidence is all or nothing, so JavaScript still narrows its span. JavaScript passed the heaviest block of `MULMOD` within 30 s, on busy cores.

A page is counted in exact bytes of JSON. With 400 bytes for a log and 10,000,000 for a page, 300,000 logs took 13 polls; they now take 11, which is the fewest that viem can read.

## Subscriptions that lag

| option | verdict |
| --- | --- |
| one search for the union of a socket's filters | by arithmetic, 256 sockets would still ask for 46,000 terms in each round, and never catch up |
| read whole blocks once for all that share a cursor, up to 16 blocks of lag for each | **kept.** The slow path now costs no more than the lag that leads to it |

## The past

geth ignores a past `fromBlock`, and web3.js fetches those logs itself. viem, and the manual's way to go on, count on getting them.

| option | verdict |
| --- | --- |
| be as geth | no stream could go on after a lost socket or a large block, since `eth_getLogs` refuses a block of over 50,000 logs. It breaks the release's documented use |
| tell web3.js by the form of its request IDs | a guess at one version of one library |
| two WebSocket pings as a barrier | browsers answer pings outside the page, and the JavaScript provider has none |
| give the past, unless the caller fetches it | **kept.** That is exact for a filter. A subscription must wait to see, and 0.75 s is a threshold: past it, logs repeat and none is lost |

## Telling a subscriber

A subscription has no error message that libraries accept, so only its end can say anything, and ethers and web3.js never subscribe again. So it waits for as long as no peer answers at all, and ends only at a block that has failed for 30 minutes while they answered. [Sixty polls were too few](bugs/a-late-block-ended-subscriptions.md). Nothing tells a lost block from one whose holders are away.

## Wrong guesses

- I took the connection's end to cover every caller that gives up. viem polls over a WebSocket when it is given a `fromBlock`, and there it just sends the call again.
- I paid for a socket's message in growing steps, which [had been rejected before](bugs/chunked-body-holds-50-mb.md). The test that guards that failed at once.
