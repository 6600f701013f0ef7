# State and calls on the network

**Decision.** A question to the index is an ordinary read with a few more bytes, and goes to one holder at a time. A call is run again whenever anything new is known, on guesses for the rest.
The node, the light client and evidence files are three kinds of one `query.State`, so calls, overrides and estimates are written once.

## The problem

[The index](index-format.md) could prove a key in two hops, in a model with no clock. Nothing found its holders, and nothing ran a call. A swap reads about 21 keys, and learns each from the one before.

## Method

`lab generate --variant state --seed 2 --peers 160 --peers-per-host 2 --blocks 3000 --block-scale 0.3 --head-start 100s --clients 900 --rate 45 --duration 60s --as junk --no-mirrors`, simulated once for each row.
A fifth of the peers lie in nearly every answer. Each client asks once in 10 s, so it seldom knows a holder. There were 2,672 balances, 175 token transfers and 132 swaps, so the p99 of a call is its second worst.
The lab runs a swap at a later block, where many have passed their deadline and read few keys. So read the swaps' p99, and not their median. KB are means at the client's socket.

| p50 / p99 ms; KB | a balance | a token transfer | a swap |
| --- | --- | --- | --- |
| **one holder at a time, with guesses** | 125 / 464; 2.9 | 337 / 1,152; 12 | 250 / 1,105; 15 |
| without holders' guesses | 125 / 436; 3.2 | 457 / 1,551; 12 | 286 / 4,174; 12 |
| three holders at once, as for a locator | 120 / 383; 6.4 | 338 / 1,064; 30 | 229 / 1,150; 41 |

[The current figures](../docs/state.md#speed) come from these runs, each with the other flags above:

| column | a balance | calls |
| --- | --- | --- |
| 2,500 to 3,000 blocks | seed 1 with 2,500 blocks, 120 peers, 150 clients and 40 a second; mirrors, and all six kinds of liar | seed 4; mirrors, and all six kinds of liar |
| no mirrors, and all falsify | the first row above | seed 2 |
| 100,000 blocks | seed 3 at scale 0.01, with 100 peers, 600 clients and 30 a second; all six kinds of liar | the same run, whose 24 swaps were drawn too far from their blocks to count |

For the first two runs of calls, every `state` and `call` request became a `call` of a transaction in the last 80 blocks, so that swaps were within their deadlines. Each had about 770 swaps.
With all liars falsifying, the replies to one balance were 1.4 KB at the median and 8.0 KB at the p99. With its audit, and the client's other traffic meanwhile, that p99 was 22 KB.

## A read, and no new request

A request of its own would have needed again all that a read has: the way for a client with no table, pointers, "busy", "behind", and backing off in overload.
As a field of a read it gets those from the same planner, which gained only the size of its first window.

I expected to need several holders at once, since a read is nine questions and waits for the slowest. But the planner turns to the next holder after little more than a round trip, and near holders make that short.
Three at once take a sixth off a balance's p99, and nothing off a call's. They also triple the replays, which are the real cost: a key takes about five.

That quick turn had a fault, which a simulation cannot show, since it charges nothing for a replay. A call that reads 200 slots asks hundreds of questions at once. They queued at their holders, each seemed late, and each went to five more.
Now a question is given four times the running mean of holders' delays beyond their round trips. With twelve peers and the client on four cores, through the Go package:

| keys at once | waits longer | s for 200 slots | calls for a question |
| --- | --- | --- | --- |
| 96 | no | 2.6, and an earlier run was refused at 10 | about 5.5 |
| 96 | yes | 1.8 | 4.2 |
| 32 | no | 1.7 | 3.5 |
| 32 | yes | 1.4 | 2.8 |
| 16 | yes | 1.1 | 2.3 |

I chose 48, since on `wan` a key takes a quarter of a second, and fewer would not reach the limit of 1,024 in time. Those peers had no hints, so a question could also begin with all of them. Now it begins with one whose round trip is known.
On `wan` the three changes made no difference: 125 / 406 for a balance in the first row above, and 361 / 1,013 against 354 / 1,027 for swaps.

**Still poor:** a new client asks for a referral separately for each question. Its first read takes about 100 calls and 80 KB, with the table that it copies meanwhile.
On a devnet with a block every 400 ms, 1,295 reads and calls at `latest` took 20 ms at the median, and 1.1 s at the p99. The likely cause is a checkpoint that is ahead of its block, whose holders are asked again only after a second.

## Dry runs with no rounds

Rounds would wait for the slowest key of each. Here each key is fetched by itself, and the call runs again when a key is proved, a guess comes, or a piece shows a leaf that is not joined yet.
So the chain of dependent keys runs on unproved values, and the proofs follow beside it.

A guess names a key by the 8 bytes of its term, and a swap's guesses fit one datagram. They are asked for only with a key that no guess has foreseen.

A liar must not be able to turn a guess into a refusal. So a failed read ends a call only if it is the run's first unproved key, and guesses take no part in the limit on keys.

**The limit.** At first a call was refused once it had proved 1,024 keys. On the simulated network that took 3.1 s. With twelve peers on four cores, 1,000 keys took 7 s or ran out of time, nearly all in the peers' replays.
Now the client looks ahead after each 256 keys, with all unproved keys absent. That wrongly refuses a search for the first full slot that lies between 256 and 1,024 slots away. Looking ahead from the start would also refuse one that lies 3 away.

## Audits on a shared state

Requests at one block share their proofs. An audit after each read would then doubt other reads' pieces, which do not join only because those above them are still on their way.
So a claim names its read, and is taken up once that has ended.

A holder that is told which code the client has sends 4 bytes in its place, and anybody can grind two contracts that share those. The reader would then have seen wrong code, and blamed an honest holder.
So such code is taken out of the reply, the reader finds it by its whole hash, and later attempts name none.

## What stayed

The next block's witness still answers for the keys that it read. `cast run` has fetched that block already, and a network with no index keeps what it could do.
It has a cost: a read that the index has not answered in a fifth of its time also fetches that block, which adds work when the network is slow.

## Tools

- ethers makes a `CALL_EXCEPTION` of every JSON-RPC error of `eth_call`, whatever its code. Only an HTTP error escapes that, and it would fail a whole batch and hide `data.reason`. So a refusal has no revert data, and that is all that can be done.
- Hardhat runs nothing in the fork's own block unless it knows the chain's ID. The gateway could help only by giving a false one.
- The node used to run a call in the block after the one named. geth uses the named block's number and time, and now both do.
- A call's logs are numbered after those of the transactions before its `txIndex`. Only the comparison with geth showed that.

The targets, as p50 / p99 in ms and KB: a balance must take 300 / 1,000 and 10, and aims at 200 / 500 and 5. A token transfer must take 700 / 2,000 and 50, and aims at 400 / 1,000 and 25. A swap must take 1,600 / 4,500 and 120, and aims at 900 / 2,500 and 60.

`READS=10000 CALLS=1000 BLOCKS=300 PEERS=20 test/clients/run state.test.mjs` compares random answers with the node's through every interface, while a fifth of the peers lie and the node and the bridge are dead.
