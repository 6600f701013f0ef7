# Histories, logs and absent hashes

The index could name an address's transactions in one round trip, but checking each took the start of its bundle, 110 KB on average. A list of 100 would have been 11 MB, against a target of 250 KB.

## One search

A history, `eth_getLogs`, `trace_filter` and an absent hash are one search with different filters. An absence is a search for a hash that ends with no match.
Evidence is the verified answers that a search used, and its reader runs the same search on them. So there is one algorithm and one format, and the JavaScript package needed no code of its own for them.
The file is a set of rows, excerpts and bundles. A transcript of questions and answers would have been shorter to write, but would have frozen how a client batches its questions.

A filter's lists are intersected table by table, and the first list whose postings are all there ends the descent. So "transfers from this user" never goes down the tables for the topic `Transfer`.

The node keeps 4-byte fingerprints of each block's accounts and topics, and replays the blocks that fit. It shares the final comparison with the client, but nothing of the index.
So the tests also compare with scans that share neither: one in Go, and one from traces and receipts over JSON-RPC.

## What proves a candidate

| | KB for each | |
| --- | --- | --- |
| the start of the bundle | 110 to 150 | kept for net changes, `trace_filter`, and whatever an excerpt cannot show |
| an excerpt: header, history proof, transaction, receipt and paths | about 1.6 | kept |
| an excerpt of logs | about 9 | kept. A log's index needs every earlier receipt of its block, since no header commits to a count |
| the attesters' posting, for a touch in an inner call | 0 | not built |

The last would bring a contract's 100 transactions from 534 or 710 KB, in two runs, to about 200, which is the one target that is missed. But a term has 64 bits, and the tests have two addresses that share one.
Each would be given the other's transactions. A holder's word does not help, since no lie about that could be proved. I kept the exact answer.
One sound way is left unbuilt, since it changes the index's format: attesters could sign, for each term of a table, that only one subject has it. One transaction that names the address would then vouch for the rest.

## Which chain a row is of

A seal names its table's last block, and the same attesters may have signed another chain. The first version of the search did not check that hash, and [its evidence proved a stored transaction absent](bugs/absent-on-another-chain.md).

| option | calls for three searches of 2,200 blocks | verdict |
| --- | --- | --- |
| fetch the head of each table's last block | 66, 43 and 68, and a second round trip | a lost bundle also made its table useless: with block 1 lost, an unknown hash was refused after 10 s, and not within 4 |
| prove one header for each search | | unsound. One table's seal says nothing of another's, so a holder could mix the tables of two chains |
| **the answer proves its own tables** | under the test's 32, in no further round trip | kept |

An answer comes with the history proof of its newest table. That proof shows every node to its left, so an older sibling needs only its path up to one of those: up to 5 hashes at level 0, 10 at level 1, and 15 at level 2.
The holder has them in the page's stub. Reads of state use the same question, so the rule that chose which rows needed a header is gone.

A file has one checkpoint, and each header is a path to that. With a portable proof in each record, a file could have mixed two chains that both pass the pin; it also repeated the signatures for each block, and had a size that nothing signed.
Formats 1 and 2 take a block past the pin on the attesters' word, which is enough for "this happened". It is not for "this did not", so format 3 must also show the pin.
The price is that a reader with another root file may need one header from peers.

## A slot's changes

An auditor bisected for the block at which a vault's owner changed, and missed a theft: the owner went from A to B and back. So every block that touched the slot must be seen.
A slot's entry has no postings, only the last block of its table that touched it.

| option | cost | verdict |
| --- | --- | --- |
| replay the account's whole history | every transaction of a token, for one holder's balance | not built |
| from each touch, ask again for the chain up to the block before | a round trip for each block that touched it, one after another | not built |
| **ask all children up to the one with the touch** | a round trip for each level, whatever the number of changes. Most of the rows say "not here" | kept: it is one more case in the search that exists |
| postings for slots, or a mask of children | the fewest rows | not built: it changes the index's format, and the tables that attesters have signed |

A row that overflows has only the last touch of any of its keys, which is an upper bound and so loses nothing. The index does not tell a read from a write, so a slot that every call reads costs a replay of each such block.

## A burst of excerpts

Each excerpt costs its holder a replay, and a holder queues 12 from one host. The simulation charges nothing for a replay, and showed no trouble with 128 at once.
On six real peers, most were turned away as busy, and the client backed off as in an overload. The cheap form was then slower than the one that replays everything.
Now a client counts its open excerpts, starts at the best holder that has under 6, and opens no more than 6 for each peer that it knows.

| on six peers, median ms | all at once, on 10 cores | spread, on 4 cores |
| --- | --- | --- |
| about 100 logs | 1,288 | 641 |
| the history of a token, for each 1,000 transactions | 3,300 to 4,400 | about 2,900 |

These are single runs with different tokens, so they show only that it is no worse on under half the cores.

On the simulated `wan`, that moved a contract's 100 from 262 to 296 ms at the median, since some go to farther holders.

On a loaded machine, 30 to 80% more excerpts were made than needed, since slow holders were raced. Waiting 48 ms longer cut that to 10 to 55%, but real peers spent the same 6 ms for each block, so it is not kept. Seeds 44 and 45 below ran with that wait.

## When a trace asks the index

The search for a missing locator ends only when a whole region has denied it, and waits for silent peers. With all holders dead it runs to the deadline. So the index must be asked beside it.

| the index is asked | an absent hash, p50 / p99 in ms |
| --- | --- |
| after 600 ms | 841 / 1,152 |
| after 6 denials, or else 1 s | 444 / 928 |

Those rules were then replaced by two signals that the search for a locator already gives: that it lingers only for silent peers, and that its likely holders seem to be gone. That deletes the timer.
I expected those two to be enough, but a search lingers only after it has asked a whole region. So the holders also count as gone once most of them have denied the hash.

| on 150 blocks, seed 47, 168 absent hashes | p50 / p99 in ms | refused as `unavailable` | calls for a stored hash |
| --- | --- | --- | --- |
| lingering, or silence | 1,026 / 3,232 | 1 | 10.2 |
| or most have denied it: kept | 555 / 1,809 | 0 | 9.5 |

Each is one run. With the first rule, an absence took 1,108 and 1,143 ms at the median on 3,000 and 100,000 blocks, and 3.4 s at worst. The second was not run on those.
I expected a limit of 8 early searches at once to keep an overloaded client from adding much. [It did not](bugs/late-locators-add-load.md).

On a network with no index, replacing each missing table by its children would have cost hundreds of whole searches for each mistyped hash. Now a search for a hash gives up if its first round brings no row at all.
That round still searched a whole region for each of its pages. So a client whose last search gave no proof now probes first: the oldest table, and then a random old block's page, each until three holders have denied it.
A probe that fails gives `unavailable`, and the next hash probes again, so there is no timer and nothing to unlearn.

| mean calls for an unknown hash; 120 peers, 150 blocks, 16 hashes | before | with the probe |
| --- | --- | --- |
| the locator alone | 44 | 43 to 44 |
| no index | 113 to 117 | 54 to 56 |
| an index | 49 | 49 to 50 |

A client's first absence takes a round trip more. I began with a bit in each denial, "I hold pages", which would cost no call. But released clients reject or misread every spare bit.

## A range that is too wide

A limit on blocks would be wrong for either a fast line or a slow one. So a gateway searches until its deadline. If blocks were still arriving then, it names half of what it got through.
If it was stuck at one block, a shorter range would not help, and the reason stays `unavailable`.
The JavaScript package has the same deadline as its gateway, and got `unavailable` just before the advice came. So a search for evidence stops a fifth sooner.
Its own verifying ignored the deadline, and checked the checkpoint's signatures again for every block. Now a file has one checkpoint. Verifying stops a tenth before the deadline, and an eighth of the range is named.
On real processes, 14,479 logs took 0.6 to 1.1 s either way, mostly before the file came. With timeouts of 400 to 700 ms, below the gateway's, one try of four got a range, which worked, where none had. The other three had no file yet, and stayed `unavailable`.

## Measurements

[performance.md](../docs/performance.md#searches) has the current figures, from `experiments/history/wan` with seeds 51 and 52.
They showed an absent hash at 755 / 2,665 ms on the short chain, against a target of 2 s. One in twelve lay near 2.5 s: the search first polled for the newest block, and a poll gives a silent peer a fifth of its time.
Now the search runs up to the known block beside the poll, which gets half the time, and then covers any newer blocks.

| 837 absent hashes on 3,000 small blocks, p50 / p99 in ms | seed 51 | seed 53 |
| --- | --- | --- |
| poll, then search | 637 / 2,790 | 588 / 1,340 |
| side by side | 554 / 1,756, and 2 refused | 508 / 1,200 |
| and the index is asked after a fifth of the time at the latest | 546 / 1,780, none refused | |

The two refusals had fetched no row in 10 s, so the search for the locator had given neither of its signs. An open offer from a liar holds both back, though I did not trace these two. That brought a timer back. One clean run does not prove it the cure.

Beside as many searches, the p99 of the same traces rose 1.11 times on the short chain and 1.25 on the long, against a target of 1.15. Resampling gives 1.02 to 1.16 and 1.05 to 1.40, so one run of 1,600 cannot settle either.
On the long chain the median and the 90th percentile did not move. The slowest 16 by hash began at 228 ms alone and 264 beside, and six were the same requests with the same times, so the gap is a handful of requests. Its run alone was stopped after the traffic, so its answers were not compared.
A simulation charges holders nothing for an excerpt's replay, so real peers may do worse.

JavaScript cannot run in the simulation. `experiments/history/line.mjs` times its own share on a modelled line: 628 to 1,109 ms for 20 searches of 2,100 full blocks, with 334 KB each. A gateway's search comes on top.

A contract's list still misses 250 KB on full blocks, at 453 in the mean and 405 at the median, against 191 on small ones. The difference is the replays, which only [a change of the index's format](#what-proves-a-candidate) would spare.
I also weighed proving from the state tree that no other account shares the term. That misses an empty account that is merely touched, and such a pair takes only 2³² tries to make.

The run before those was from `lab generate --variant state --peers 200 --head-start 30s --clients 40 --rate 12 --duration 60s`, with every call turned into a read of state for `experiments/history/errands.go`.
Its long chain, of seed 43, has tables of four levels. All 1,601 of its answers equalled the node's, and none was refused. The short one, of seed 41, was stopped after 603 of 1,601 requests for want of memory, so its answers were not compared.

The following are of the first version, before rows proved their chain. They are simulated on `wan`, with 200 peers, a fifth of them dishonest, and churn. Each is the worse of two runs of about 100 requests.

| p50 / p99 in ms; mean KB | 3,000 blocks | 100,000 blocks |
| --- | --- | --- |
| the history of a sender with up to 100 transactions | 162 / 488; 63 | 155 / 774; 62 |
| that of a contract with 60 to 100 | 296 / 857; 710 | 243 / 809; 179 |
| `eth_getLogs` over the whole chain, with 80 to 130 logs | 421 / 1,384; 920 | 197 / 786; 134 |
| an absent hash | 491 / 928; 54 | 486 / 984; 44 |
| `balanceOf`, by `eth_call` | 263 / 870; 6 | 255 / 1,189; 7 |

They are from `lab generate --variant state --peers 200 --head-start 30s --clients 40 --rate 10 --duration 60s`, seeds 41 and 44 for the short chain and 43 and 45 for the long, with `experiments/history/errands.go`.
Every answer was compared with the node's, and none was wrong or refused. I first drew senders with 60 to 100 transactions, and the draw never ended: it found none, so those lists are of contracts.

`experiments/history/loopback.mjs` times each interface on six real peers, with no delay on the line. The short chain ran on 4 cores, and the long one, whose blocks are a fiftieth of the size, on 10.
Each is one run. A command's time includes its start.

| median ms, at 3,000 / 100,000 blocks | a user, with about 7 | a token, with about 100 |
| --- | --- | --- |
| `eth_getLogs`: node | 11 / 16 | 85 / 14 |
| gateway | 44 / 11 | 641 / 20 |
| JavaScript | 180 / 132 | 1,143 / 194 |
| `trace_filter`: node | 17 / 14 | 95 / 19 |
| gateway | 32 / 9 | 70 / 26 |
| JavaScript | 402 / 124 | 1,739 / 323 |
| `History` in Go | 46 / 4 | 590 / 30 |
| `history --json` | 95 / 46 | 677 / 60 |
| `history` | 113 / 42 | 211 / 95 |
| `verify` | 53 / 41 | 66 / 62 |

A second run of the short chain drew other tokens, and was slower: 916 ms for the gateway's logs, and 1,082 for `history --json`.
Through the gateway, an absent hash took 10 / 13 ms and `balanceOf` 48 / 13. Through JavaScript they took 126 / 135 and 64 / 19.
With a block each second and a tenth of 16 peers stalling, 5 of 795 searches up to the newest block took a second, and the others at most 41 ms. None was `unavailable`.

## Where a holder's 6 ms go

A profile of `BenchmarkLedger` gives 1.9 ms for a full block's replay, four fifths of it in the VM, and 0.5 ms to unpack and hash its code. A holder could replay only up to an excerpt's last transaction.
That should halve both for a transaction at a random place, but was never timed, and is not kept. `experiments/history/holders.py` asks for every log of each block, so it gained nothing: 152 and 198 blocks a second before, 145 to 248 after, at 4.4 to 6.8 ms.

The rest is likely to be duplicates. In a simulation of six peers whose replay took 3 ms, 128 blocks took 200 to 460 calls and 210 to 320 ms, where 64 would do.
Over two fifths of those calls were probes, which the planner takes to be cheap. But a holder answers a probe that has a question with a whole replay.
A queued question looks like silence, since questions do not count among a line's sharers, so the planner starts a trial.
Real peers used only about 1.2 cores between them. So I suspect that slow holders also become doubtful, which takes them out of the spread. Neither is fixed: both need timing on `wan` too.

## What is left

- On a few peers with a fast line, a long list of full blocks is 3 to 9 times slower by excerpts than by bundles: 160 blocks a second against over 1,000. See above.
  Twice, 128 blocks took 1.6 s in place of 0.3 to 0.7.
- The JavaScript package says `unavailable` if its time runs out before the evidence has arrived, since it cannot tell that from a silent gateway.
- A holder replays a block for each excerpt. If it stored receipts, an excerpt would be a read.
- A term with over 128 postings in a table is looked up in its children, down to single blocks. That adds about 1 KB a block for the busiest.
