# Review of events and JavaScript's searches

It found [old logs given as new](bugs/go-subscribers-got-the-past.md), and [three ways for a subscription to stall](bugs/subscriptions-that-stalled.md).

## What held

- On 2,200 blocks, so with tables of three levels, 20 histories, 20 filters and 12 slots equalled a scan, with the node dead and a fifth of the peers dishonest.
- Beside a real geth, filters and subscriptions gave its logs and headers. `test/ethereum/events.test.mjs` keeps that.
- 219 calls of Parity's methods and `eth_createAccessList` gave the same results at the node, a gateway and the provider. 130 state diffs and 36 lists agreed with `prestateTracer`.
- `sumPairs` is compared with Node's SHA-256 for every count of lanes, and its one caller passes whole pairs.
- `events.test.mjs` is stricter than the script that it replaced, which only counted repeats. `history.test.mjs` gained checks, and lost none.

## The timer in a search by hash

It is needed. The search for a locator gives no sign of failure while any peer is busy or has offered it, and such a peer may be honest and slow. The exact way is to ask the index at once, which costs every trace a dozen calls.
With a fifth of the peers busy, all 8 unknown hashes of `TestBusyPeersDoNotHoldBackAProofOfAbsence` are refused without the timer, and none with it.

## Filters' IDs

geth's Go client has no filters. alloy reads an ID as 256 bits, which cannot hold an address and a topic. A short ID would need a table, and a restart would then lose events for every library. So it stays, and the manual names alloy.

## Unread answers

I took this for a fault of sockets. But the same flood by HTTP, once it too is renewed, is worse, and was so before there were sockets.
Each of the flood's requests begins as a small one, so together they take memory down to the very reserve that another's small request must leave. That one then waits half a second, until a paused caller is dropped.

| traces' p99 in ms, by `flood.mjs`, on a busy machine | sockets | HTTP |
| --- | --- | --- |
| no flood | 11 | |
| before there were sockets | | 1,148; 675 |
| today | 504; 394 | 660; 1,013 with 1 refused; 1,411 |
| a small request's reserve is at most 1/24 of the budget, and 256 KiB more for each request of its host | 136; 107 | 1,052; 253 with 2 refused |
| the reserve is halved for a host with under half the mean number of requests | 223; 204 | 691; 853 with 3 refused |

Neither was kept. Both add a rule to the budget, and neither cures HTTP, whose other cause was not found. Memory is shared by size alone, and a cure must share it by host too. `unread-answers` is a known issue.

## Whole blocks in JavaScript

With four cores of its own on a busy machine, `js/bench.js` gave 22, 23 and 24 blocks a second one at a time, and 26, 28 and 33 with eight. The target of 40 is missed.
A profile had the VM's loop at 9%, the two SHA-256 at 8% each, JavaScript's collector at 7%, and nothing else over 3%. No single change would give the quarter that is lacking.
