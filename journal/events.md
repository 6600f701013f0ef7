# Filters and subscriptions

When a cursor moves, where it is kept and what a page reads have since [changed](events-without-loss.md).

**Problem.** With no filters, ethers fell back on `eth_getLogs` for each block event. After a jump of 150 blocks it gave 2,563 events 73,314 times, and an unhandled error ended Node.
A gateway is open to strangers and stays under 512 MB, so geth's design, a queue for each filter and subscriber, would not do.

## A cursor, and no queue

Final blocks never change, so the chain is the queue. A filter or a subscription is a block number, and one function reads a page from there.
The gateway and the JavaScript provider run the same Go for it.

| option | verdict |
| --- | --- |
| match each new block against all filters, and queue the events, as geth does | not built. A filter that nobody polls costs memory until a timer ends it, a jump fills every queue at once, and a restart loses them |
| keep filters on disk | not built. A stranger would choose what is written, and a second gateway behind the same name would not know them |
| the ID holds the filter and its first block; memory holds only how far it has come | **kept.** `eth_newFilter` stores nothing. Forgetting a cursor repeats events and loses none |
| a new ID in each answer, so that nothing repeats | impossible: the answer is a bare list |

The price is an ID of 75 bytes for an address and a topic. ethers, viem and geth's client take any string. Rust's alloy parses a 256-bit number, so by its source it cannot use one.
A plain LRU of cursors would let a stranger make everybody's events repeat, so the host with the most loses its own first.

## When a cursor moves

The server may run a batch's entry twice, drop its result for memory, or make it again for a slow reader. The provider also runs a method at a guessed block while it waits for a slow gateway.
Moving the cursor inside the method would have lost events in all four cases. `jsonrpc.OnAnswer` tells a method whether its result was sent whole, and only then does the cursor move.
The same hook starts a subscription, so no event comes before its ID. An answer that the system has taken and the line then loses is lost, as at geth: the protocol has no acknowledgement.

## What a page reads

- Up to 16 blocks are read whole, through the gateway's cache. All who keep up then share one fetch, and need no index. The provider has one user, so it searches instead.
- Longer ranges use the index. A search from evidence is all or nothing, so a jump cannot be one search. The span starts at 16, grows fourfold while it succeeds, and shrinks when it is cut. It is kept with the cursor, since a span that is too long uses up a whole call.
- A page ends a fifth before the deadline, with what it has. With no block at all it is a refusal: an empty list would say that nothing happened.

## WebSocket

The library is coder/websocket: it takes contexts, and lets several goroutines write. Each message goes through the HTTP handler by an adapter, so batches, streaming, the budget and slow readers have one implementation.
A socket reads for one subscription at a time, so 180 subscriptions take no more of the gateway than one.

Idle HTTP connections are closed when others need their place. That would close every quiet subscription, and exempting sockets would let a stranger hold all 1,024 places. So sockets have a quarter of them, shared among hosts.

Peers announce no checkpoints, so something has to poll. All sockets share one poll, every 2 s, and there is none while nobody is subscribed.

## Floods

`experiments/history/flood.mjs` sends a real gateway 300 traces, 25 a second, beside each flood from another address. The gateway and the flood share four cores, and the peers are on a busy machine. Each cell is one run.

| traces' p50 / p99 in ms; peak MB | first version | 512 messages in all, and 4 searches of the past |
| --- | --- | --- |
| no flood | 3 / 11; 64 | 3 / 7; 66 |
| 256 sockets full of idle subscriptions | 3 / 8; 302 | 3 / 152; 258 |
| the same for all logs since block 0, unread | 3 / 129; 305 | 3 / 22; 315 |
| the same, read slowly | 3 / 1,149; 316 | 3 / 20; 316 |
| 40 long traces on each, unread, and a new socket for each that is closed | **205 refused**; 382 | 3 / 523; 339 |
| 512 such traces by HTTP, not renewed | | 3 / 9; 336 |
| unfinished messages of 4 MiB | 3 / 10; 337 | 3 / 13; 337 |
| new filters, and a poll of each, without pause | 7 / 25; 237 | 7 / 22; 207 |

The p99 of 523 is the half second for which a paused caller keeps its memory: see [the review](review-of-events.md#unread-answers). The 152 was not traced; two earlier runs gave 12 and 8.

## Wrong guesses

- I took the budget to bound sockets as it does HTTP. But it leans on the limit of 1,024 connections, and 256 sockets had 4,096 calls in progress.
- The first run against a light client crashed on a nil execution. A scan asked for 4,000 transactions, which had just stopped meaning "all", and the client then keeps only the last one's.
