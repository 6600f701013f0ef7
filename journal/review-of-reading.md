# Review of standby tokens, lasting clients and the wider search

The reviewer, a model, did not write [those changes](standby-tokens.md). It found no wrong answer. All trials are simulated, but for the mixed releases.

| tried | result |
| --- | --- |
| forged reads of 30 sizes | short ones drew [more challenges than were promised](bugs/three-challenges-for-a-short-read.md). Fixed |
| guessed late echoes of a salt | renew no allowance: `TestAGuessedLateEchoRenewsNoAllowance` |
| a pusher restarts after a meeting | one trace of five legs, and then three again |
| the client's clock is set back | it [met nobody again](bugs/met-after-the-clock-went-back.md). Fixed |
| the client's address changes | only read: the first refused token voids every meeting |
| every carrier names eight false near holders | 443 ms at worst, for 215. A false pusher alone makes it 410. It brings up to 266 KB for 91, and 260 with the false pusher alone |
| a fifth of 250 peers invent the same table, for 60 new clients, twice | 3.8% and 7.9% of entries are false, and half of one client's. With a sixteenth to a copy, 2.7% and 3.5%, and a quarter. No read was refused, and the slowest took 372 ms either way |
| real processes: each release's client among the other's 12 peers, on one state folder by turns | equal traces by hash. The fifth release refuses a new network's root file, as the changelog says |
| the tests of amplification | unchanged. Two helpers of other tests were adapted, and are as strict |
| `aimed/last-copy-among-misroute` | [the lab swept too soon](bugs/settle-ended-by-misrouters.md). Fixed |
| undetected lies at a deadline | [narrowed](bugs/part-read-after-the-deadline.md) |

## What the wider search costs

A client asks for 40 unknown hashes, eight at a time, just after some of 250 peers have died. These are the KB that it sends for each, in one run.

| dead | none | a fifth | half | seven tenths |
| --- | --- | --- | --- | --- |
| without the wider search | 8 | 73 | 189 | 257 |
| with it | 8 | 73 | 489 | 749 |

That is bounded by 128 more peers and the deadline. It stays, since without it a stored hash is refused.

## The tail on 100 machines

These are warm traces of one run with 4,000 peers, in which the network later collapsed on full cores. The stages are the means of the slowest 1% of those answered, in ms.

| period | p50 / p99 | locator | holders | first byte | transfer | KB | calls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at rest | 222 / 618 | 140 | 233 | 158 | 150 | 308 | 15 |
| after the deaths | 382 / 2,084 | 683 | 686 | 804 | 1,354 | 222 | 119 |

At rest the tail's replies are 2.5 times the mean, and its largest stage is finding a holder. That network had no mirrors yet. After the deaths every stage is slow, and the tail makes six times the mean of 19 calls.

The wider search did not drive the collapse. Of 11,015 refusals after the partition, 4 ended at the locator. A refused request made a median of 180 to 209 calls where its locator came within 2 s, so that its search never widened.
It made 196 to 223 where that came later, and 212 where it needed no locator. So the calls are those of the search for the bundle.

## Not looked into

The hot transaction's median rose from 134 to 172 ms in 5 of the author's 15 modelled runs. Racing holders still send duplicates: 13% more bytes for a warm trace, and 263 to 275 kB for an Ethereum trace that needs 168.
