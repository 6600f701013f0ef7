# Turning a crowd aside at the locator

**Decision.** A peer that sees a crowd asks others to be caches, and names them once they say that they have the item. The holder of a locator does so for the locator's block.
[The rules](../docs/protocol/reading.md#hot-items-and-overload).

## The problem

    tracewell lab generate --out w --blocks 300 --head-start 10s --settle 0s --clients 1500 --variant hot --rate 400 --duration 40s --seed 17
    go run ./workloads/simulate -workload $PWD/w

On this seed the hot transaction takes 200 KB, so its crowd wants 320 Mbit/s. The warm p99 was 944 ms in one run and 726 in another, where the limit is 700.
Every call and answer of the slow traces was logged. Of 161 that took over 550 ms, 118 began in the crowd's first two seconds.

| what the traces showed | why |
| --- | --- |
| most named caches said "not here" | [A cache](crowds.md) filled only after five misses of its own. Holders named dozens at random, and clients asked one only after "busy" |
| clients went from "busy" to "busy" | A holder made an offer, and then turned the read away at 120 ms of queue |
| a cache cost two more round trips | It was probed before it was read |
| every trace began at a holder | So each paid 70 KB of padding into the same few lines, for as long as the crowd lasted |

The last grows with the crowd. At 1,000 requests a second, the largest site's padding would be 220 Mbit/s, and a peer receives 100.

## Options

| option | verdict |
| --- | --- |
| Fill after fewer misses | Missing mirrors and wide searches cause misses too. Not built |
| A cache holds the client's read while it fills | The client takes that for silence. Not built |
| The client picks caches from its own table | It cannot know which are filled, or alive. Not built |
| **Ask, wait for the yes, and name only those** | Built. The dead and the deniers are never named, and a named cache can be read at once |
| **The locator's holder names them** | Built, with the same code. It sees the crowd a round trip sooner, and before any padding is sent |

## What it gains

Seed 17, one run each. The short runs have `--duration 25s`, so the start of the crowd weighs more.

| warm p99; first request's p99, ms | before | after |
| --- | --- | --- |
| 25 s | 862; 1,248 | 322; 543 |
| 40 s | 726; 1,031 | 315; 546 |

The two halves were not measured apart in the lab, and the runs after also have [the planner's changes](failed-holders.md), which move this p99 little.
In `TestACrowdForOneTransactionIsTurnedAsideBeforeItReachesTheHolders`, under a third of 300 clients send a holder any padding.
The slow traces that are left begin in the first 300 ms, before any cache has said yes.

Filling on misses is gone, and with it two controllers for one radius, a lower limit of queue for clients, and the rest after a failed fill.

## What it costs

- **A locator's holder can send a client to accomplices.** The holders stand by, so that costs one round trip. The client then ignores such names for 10 minutes (`TestFalseCachesCostOneRoundTripOnce`).
- **One request can make a peer fetch an item,** where it took five forged ones. The limit is the same: four items a second, verified, into 6 MiB. A read makes a holder ask one cache at most.
- **A hot trace is not passed on,** so an old client takes two round trips for it.
- A crowd spread over one block's transactions is seen only by the block's holders. It pays their round trip.
