# A backfill that collapsed on small machines

**Decision.** Every sender of bulk work now watches the queues that it meets: a call's timer, a bridge's
offers, and repair's audits and polls. Repair stands aside for a backfill. Bulk data goes in long trains.

The figures are from 16 virtual machines with one core each, joined by tunnels that run on the same
cores, with an MTU of 1,500. Each had 20 peers and a bridge for 2,000 blocks, and 20% of the peers were
dishonest. Each row is one run of one to four minutes, read on two or three machines.

## The problem

At `d4b8723` one bridge stored 1,000 blocks on 100 peers in 22 s, on a large machine. On the small ones,
two minutes after the bridges started, a machine held 126 bundles of the 16,000 that were due, was gaining
under one a second, and no block was stored. Every core was full: 33% user, 46% system, 20% stolen, and 29,000
context switches a second for about 3,000 datagrams sent. So a lone datagram cost a few hundred
microseconds in all, and anything that added datagrams under delay fed on itself:

- **Repeated asks.** The timer was 1.25 round trips + 20 ms, from a round trip measured while idle. An
  answer to a repeated ask gives no sample, so it never learned. Timer expiries were 10% of the peers' CPU,
  while the whole replay of bundles was 8%.
- **Bridges.** Each kept up to 256 offers open, and watched only its own link. That is right for one
  bridge and a hundred peers, and far too much for one bridge to twenty.
- **Repair.** It compared shards that changed all the time, timed out, dropped live peers from its table,
  and walked on to others, whom it then pinged, polled and audited.

The same collapse had shown ten minutes earlier with 12 machines on one overloaded computer, and was put
down to the overload.

## Steps

| change, each on top of the last | bundles a second, a machine | what was left |
| --- | --- | --- |
| none | 2, falling to 0.4 | |
| the timer adds twice the mean lateness of replies; 4 offers open | 4 to 6 | after two minutes pings were 9 times and polls 3 times as many, and tables 10% short |
| trains of 32 datagrams in one system call; 6 offers open | 8 to 10 | cores up to half idle at first, and then the same spiral |
| repair stands aside; offers follow the queue; bursts of 20 ms in place of a fixed train | 22 to 32 | tables stay whole; replay is 43% of the peers' CPU |

The last row changed three things at once, so it does not say what each is worth. The lab's shaper had
hidden the socket from the transport, so no lab run had used trains before.

The bridge measures the time from an offer until the peer asks for the manifest. The time of the whole
offer was considered and not tried: it grows with the batch, and batches grow as offers are held back.

Two more changes came from reading the code, and were not measured alone. Every bridge began its waves of
locators at shard 0, so all would have called on the same peers together; now each begins at a random shard.
And every bridge took a census that audits every peer; now only one that follows the chain does.

## What still goes badly

When all 16 machines lost power a quarter of the way through the load, each bridge had up to 128 MB of bundles
under way. The peers came back first, and repair began to finish that work. It made steady progress, with two
failed audits on the machine that was read, but stored about 2 MB/s a machine where the bridges store 5. The lab's
process got 2 to 4% of the core, and after five minutes its bridges were not yet back. The run was given up
without a sweep. A machine now builds its range before it starts its peers.

## First packets that take seconds

On large meshes of tunnels, a path that has been idle for half a minute must be set up again. `first_packet_s`
models that. Simulated, with 300 peers, 600 small blocks, `wan`, 20% dishonest, and a fifth of the hosts killed:

| | upkeep, kbit/s a peer | holders failing audits | stored transactions refused | warm p99 |
| --- | --- | --- | --- | --- |
| no delay | 45.7 | 26 | 0 | 0.64 s |
| up to 3 s | 49.4 | 30 | 178 of 1,826 | infinite |
| up to 3 s, after the fix | 52.6 | not counted | 0 | 5.0 s |

There was no storm, but there was a bug. A search's rounds passed by the clock, so after 3 s only distant
peers had answered, all with "not here", and the client said `not_found`. It now searches for at least five times
its slowest answer. These runs came before the changes above.
