# The outside check of slices, searches, events and Ethereum

A model that wrote none of the product extended [the soak](../test/system/README.md#the-soak) from the docs, and ran it on real processes.

## What was checked

| promise | how |
| --- | --- |
| an answer is the archive's | traces, state, calls, logs and pages of histories, against the node or geth |
| `not_found` is proved | it may name only blocks before the hash's own; unknown hashes are asked for too |
| stored means five receipts, and stays retrievable | for all that `tally` or a bridge has called stored: receipts are counted, and a new gateway reads it after the bridges have ended and nine more peers have lost their disks |
| each event comes once | every event of 15 or 16 streams must follow the one before in the archive's list. A filter may go back only after its gateway's restart, and a socket only to the `fromBlock` that it gave |
| liars are banned, and honest peers are not | from the clients' state folders |
| an attester signs one history | none may say `refusing`, and blocks must go on becoming final after they are rolled back or wiped |

## The records

| | Larchain, c7084bdc | Ethereum, c7084bdc | Ethereum, 15 minutes newer |
| --- | --- | --- | --- |
| peers, and liars among them | 40, 8 | 20, 4 | 20, 4 |
| seconds | 1,503 | 600, when a time limit ended it; its last answers were compared afterwards | 569 |
| cores | 6, shared and always full; the machine's load was about 220 on 32 | 4 | 4 |
| answers equal to the archive's | 47,942 | 16,534 | 13,743 |
| wrong answers | 0 | 0 | 0 |
| blocks stored, and lost | 2,891, 0 | 2,054, 0 | 1,962, 0 |
| honest peers banned | 0 | 0 | 0 |
| events, and those skipped or repeated without cause | 54,262, 0 | 62,043, 0 | 56,530, 0 |
| refusals of confirmed data | **61**: 53 calls, 3 searches, 5 unknown hashes, no trace | 0 | 0 |
| refusals in a partition, or 10 s after | 44 | 4 | 0 |
| replies past their deadline | **17**, the latest after 11.5 s | 0 | 0 |
| retirements that took over 300 s | **3 of 4** that had the time | 0 of 1 | 0 of 1 |
| peak MB of a peer, and of a bridge | **115**, 543 | **104**, 631 | **104**, 609 |

So every record fails the checker, on the target of 60 MB for a peer, and the first also on refusals, deadlines and retirements. All 61 refusals came with the cores full, and fit `late-calls`.
The checker does not look at the disks when a request is refused, so each counts as one with a holder in reach. The aim was 50,000 answers in one record.

Of a peer's memory, 34 MB are pages of the program. Peers took 3.1 of the 3.9 cores that the first run got: a quarter of that was the collector, 17% questions about state, and 11% the check that no open file has been removed.

The first record also has 17 mismatches that are the driver's: it gave `verify` evidence of absence as if it were of a trace. The driver now passes `--tx`.
An earlier start was given up after 2 minutes, since the driver compared the guessed names of functions in histories.

### A fourth, on a machine with a load of 620

Larchain at bf456fa0, with all attesters restored at once, got so little processor time that it was stopped after 1,282 s, before its end. Of its answers, 11,387 were compared and all were right; 7,564, nearly all of the last walk, were not compared.
No honest peer was banned, and none of 37,897 events was out of place. The walk got an answer to all of its 7,746 requests, but had not reached the last 49 of 2,634 stored blocks.
**462 requests for confirmed data were refused,** 4 of them traces in JavaScript, and 129 replies were late. At the end `status` found three shards on 3 hosts, one that had lost locators, and block 2,649 lost.
No bridge had counted that block as stored when they were killed. `status` lists a lost block's own shard as having lost locators, so the one shard was that block's, and the sample of locators missed none in any other.
With block 21 left out of a sound network it lists just that block's shard, whose stored hashes all trace. Whether the shards on 3 hosts were of such blocks too was not traced.

## What it found

- **A last copy's rescue has become slower in a backfill on starved cores.** The drill `rescue`, on 2 cores, took 27, 49, 56, 57 and 60 s against a promise of 45. Before this round's changes to repair it took 31, 36 and 39 s.
  With three copies left there was no difference: 15 and 24 s, against 20 and 26. The cause was the bound on what losses may cost a load, which true deaths now pass. The drill then took 36 and 41 s. The records above are from before that change.
- **[JavaScript refused unknown hashes](bugs/javascript-drops-a-proof-of-absence.md)** beside a slow gateway. It is fixed.
- **A source that hangs in mid-read holds its runs for a minute,** though others have the same blocks: a slice took 63 s in place of 8. The manual says so. One that hangs from the start costs 3 s.
  My first guess, that every call tried the hung source first, repeated neither in simulation nor on real processes.

## What it does not cover

The three sources are relays to one node, so none lies or has only a range. On Ethereum the backfill of 200 blocks ended before the slices' faults could bite. There is no power loss, full disk, slow line or change of address.
