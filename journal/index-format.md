# The index's format

**Decision.** Attesters sign tables of terms for 1, 64, 2,048, 65,536 and 2,097,152 blocks. Every node of a table's Merkle tree carries the last block that touched a key below it.
What is too long to list names the smaller tables to ask. State is read in unproved pieces, which only count once they hash to the state root. [The specification](../docs/protocol/index.md) has the formats.

[Another entry](index-wiring.md) says how it is signed, placed and served.

## The problem

A client could trace any transaction whose hash it had, and little else. It could not read a balance at an old block, list an address's transactions, or show that a hash is in no block.
The bundles already hold all that those need. The value of a key at block N is in the last bundle that touched it, and each sibling on its path is in the last bundle that touched that subtree. What was missing is which bundles those are.

An earlier prototype, with no network, showed that sorted tables of 64-bit terms find them in two hops, for 7 KB a block. It had four sizes of table, from 64 blocks up, and no terms for hashes.
It left open the newest blocks, ground keys, collisions, merging, blame and tiles. Attesters will sign the format and peers will store it for good, so those had to be settled first.

## Method

`experiments/index` builds the ledger's real bundles, notes their terms from a replay of the bundles alone, and reads through `lookup` with a new client each time. The reader was tuned on 3,000 blocks of seed 7, and not on the runs of 133,000.
Hops are counted on a simulated clock. KB allow 100 bytes a reply, and a history proof with each header. They leave out requests, and the code of accounts.
Processor times are a thread's own, on a machine with a load of 80 to 700 on 32 cores. Repeats differed by up to three times.

Its liars are harsher than the lab's. A fifth of holders lie in every answer, mostly in well-formed ways. The client never meets one twice, so blame gains it nothing.
No holder is slow or silent, so none of this is a measurement of milliseconds.

## The newest blocks: a table for each block

The plan was to ask the blocks after the newest table of 64 directly. For state that is 32 more calls on average. For a list it is far worse: a holder's word that its block does not name an address
proves nothing, so the client must replay those bundles. That is about 5 MB on average, for any list that ends at the newest block, against a target of 250 KB.

| option | KB a block, at full length | a list up to the newest block | why not |
| --- | --- | --- | --- |
| tables from 64 blocks up | 7.4* | about 5 MB* | misses the target twentyfold |
| a first level of 8 blocks | about 11.5* | 0.5 MB* | costs nearly as much, and still misses it |
| attesters sign the open table again at each checkpoint | 7.4* | one row | items that change; a peer's files only grow |
| tables of one block, kept only near the tip | 7.4* | as below | repair would need a set that slides, and peers a new reason to delete |
| **tables of one block, all kept** | **12.1**\* | **32 more rows on average, in one call** | |

Figures with * are computed from the measured levels, and were not built. The choice misses the aim of 10 KB, and meets the limit of 14. It is 6% of what a block costs today.

It also simplified the rest. A read at block N uses only tables that end at or before N. So a slot's entry needs only its last block, at every level, and no reader of state follows a summary.
And a row that overflows at level 1 costs 64 small rows, where it would have cost 64 bundles.

## Size

| level | KB a block: first encoding | final, at 3,000 blocks | final, at 133,000 | a page, mean / largest seen, KB |
| --- | --- | --- | --- | --- |
| 0 | 5.82 | 5.17 | 5.14 | 5.1 / 58 |
| 1 | 3.76 | 3.57 | 3.57 | 14 / 22 |
| 2 | 2.11 | 1.95 | 1.95 | 16 / 18 |
| 3 | | | 0.77 | 6.2 / 8.4 |
| all | 11.69 | **10.69** | **11.43** | |

Pages are counted whole, with seals of three signatures, and without the store's framing. Level 4 needs 2 million blocks, and was built only from synthetic notes. It should add 0.7 KB: 56 hashes of 10 bytes, and the pages' paths.
The tiles are 17.9 MB and their code, once. The builder's own files take 15.4 KB a block.

The first encoding stored whole bytes of each term, and then a varint for the form and the offset. With it a full chain would have come to about 13.5 KB*. The row's number gives 5 to 23 bits of a term,
and an offset and a form just fit in that room at every level. So an entry now begins with exactly 8 bytes, which saved 1.0 KB on three levels and made the specification shorter.

| also weighed | would save, KB a block | why not |
| --- | --- | --- |
| terms of 32 to 48 bits | 3.5* | anybody could grind a key that collides with a victim's, touch it in each block, and make the victim's reads walk back through all of those |
| terms of 56 bits | 1.1* | the same, for some months of one graphics card |
| fields and gaps coded in bits | 1.5* | still over 10 KB, and harder for a second client |

The longest list matters little for size: 512 postings cost 0.08 KB more than 128. With 128, an address with up to 100 transactions takes one hop, and a busy term makes its neighbours' rows less long.

**Items.** A chain has 1.625 pages a block, and 1,024 tiles. A load of 2 million blocks, which is short of level 4, gains 3.0 million items on its 112 million, or 2.7%, and 23 GB on its 376.
The prototype's pages were twice as many at the upper levels, where a page's path and seal would then be a fifth of it. Pages of 26 KB would have made a holder read twice as much for each hint.

**Processor time,** for each block: 0.33 to 0.37 ms in the builder, with its merges, at either length, and 0.15 to 0.2 ms for the notes. Verifying the bundle takes 2 ms, and keeping its executions adds up to 0.4 ms.
So 18 million blocks take about 3 hours of one core beyond the replay*, and 290 GB of an attester's disk*.

## Touches in the tree

The prototype's holder scanned whole pages for a hint, and a page says nothing of keys outside its prefix. After an empty block, the prototype asked the seven blocks before it, blindly.
That fails on a chain with long runs of empty blocks, as every devnet has.

Now each node of the tree carries the last touch below it, for 1 to 4 more bytes a sibling. One row with its path gives every step of its table, from depth 0. A holder decodes one row of each page.
And a hint can be checked against one proved row.

## Ground keys and the heaviest block

Which pages exist must follow from the chain's length, and an item has at most 15 MiB. But one legal block can log 600,000 distinct topics, so 64 of them overfill 16 pages with no grinding at all.
A fixed number of bounded pages cannot hold unbounded content, so something must be left out, and the reader must know.

A row past 32 KB keeps only a mask of the children that have anything in it. That is the same summary as a busy term's, so readers have one rule for both, and for a page that is lost.
To overflow a row takes about 3,000 ground topics, or 1.5 million gas. It costs the readers of that row one more call for each level, and the attacker's own bundle. The builder keeps all entries on disk, and cuts rows only when it hashes or serves them.

A block that spends all its gas on topics overflows every row of its own table, so that page has under 1 KB. It adds about 12 KB to each row of its table of 64, and three such blocks would overflow those too.

A holder stops a replay at 2²⁴ units of work. My first guess was 2²³, which the ledger's own blocks of 900 transactions pass: they take 10 million. 3% of honest reads then fetched a bundle of 1.5 MB, and the mean read was 40 KB in place of 2.

## Reading state

Hops, calls and KB are means for a key that the chain writes at some time, with the p99 after the stroke.

| | hops | calls | KB |
| --- | --- | --- | --- |
| 3,000 blocks, all honest | 2.0 / 4 | 7.6 / 14 | 2.1 / 3.1 |
| a fifth lie: ask again for the first piece that did not join, and for hints only when stuck | 4.2 / 12 | 10.6 / 27 | 4.3 / 112 |
| **ask two holders for all that is left, and for the hints in the same hop; follow the commonest** | 3.4 / 8 | 17.5 / 59 | 3.8 / 10 |
| and end a pass once the key is proved | 3.3 / 8 | 17.7 / 59 | 3.8 / 9.5 |
| two holders from the first hop on: not kept | 3.3 / 8 | 22.6 / 72 | 5.7 / 14 |
| leave a malformed answer to the next pass, and do not ask again at once: not kept | 3.3 / 7 | 17.4 / 56 | 3.8 / 9.3 |

I expected two holders from the start to bring most reads back to two hops. It gained nothing, and doubles the calls of honest reads. A likely reason is that two hints that differ are a tie.
I also suspected that passes wait on malformed answers, but mending that gains only one hop at the p99, for one more rule. Both are for tuning on a real clock.

Deleted keys were the worst: one read in ten fell back on bundles, for a mean of 27 KB. A false origin replaced the true one, and forgetting all origins lost the true one too. Keeping every claim, and dropping only the one that led nowhere, gave 4.3 KB.

**Collisions.** A search of 2³² hashes gave two addresses with one term, and the tests use them. A hint names only the last block of a term, so such a read runs out of passes, and then walks back through bundles, one for each later block that touched the twin.
That can only be done to one's own keys.

**Blame.** The plan was to settle every dispute with signed pages. To show that a block was the last to touch a subtree takes a row of every table since, which is 30 to 90 KB.
But a piece is a claim about its own block, and that block's header can check it: the whole piece costs 1 KB, and needs no attester. Signed rows are needed only for hints, and then only one.
The audit runs after the answer, and costs 3 to 7 KB with a fifth of holders lying. It blamed no honest holder in any run, and 69% of the liars.
The tests show that every changed byte of a piece or a row is blamed, but for an origin's. By design, nobody is blamed for a denial, a true piece that stops short, or a false hint that no other contradicts.

Whole pieces alone would need no audit. Six of them, with their headers' proofs, are about 10 KB on a long chain, which is the whole allowance.

## Lists

A list of up to 100 transactions takes one hop: 31 KB at 3,000 blocks, and 47 KB at 133,000 of full size, where the worst of 100 took 86. Most of that is paths and seals, for up to 127 tables.
With a fifth lying the mean was 63 KB, but the worst took 583 KB in 30 calls, and the worst long list 2.3 MB. That fits three denials in a row, after which a whole column is replaced by its children.
These are the candidates alone. To confirm one still costs the start of its bundle.

## The costs as built

`experiments/index` measured these in one process, with a new client for each read. A hop is a round of calls made side by side. KB count replies, with 100 bytes for each and no code.
The last two rows leave out the ancestry proofs, of up to 500 bytes a table.
The long chain has blocks of a quarter of the usual size. A liar lies in every answer.

| mean hops; calls; KB | 3,000 blocks | 133,000 blocks | 133,000, a fifth lying | p99 of that |
| --- | --- | --- | --- | --- |
| a key | 2.0; 7.6; 2.1 | 2.0; 9.7; 2.6 | 3.8; 26; 5.2 | 9; 86; 14 |
| an absent key | 2.0; 9.2; 2.3 | 2.0; 12; 2.9 | 4.1; 33; 6.2 | 10; 96; 16 |
| a deleted key | 3.4; 9.9; 2.4 | 3.3; 12; 2.9 | 6.2; 29; 5.7 | 18; 84; 14 |
| the candidates of an address with up to 100 | 1.0; 2.6; 31 | 1.0; 3.9; 38 | 1.7; 4.8; 45 | 4; 10; 126 |
| an absent hash | 1.0; 2.6; 33 | 1.0; 3.9; 39 | 1.8; 4.9; 46 | 4; 8; 91 |

With the ledger's usual blocks, one copy of the pages takes 10.7 KB a block at 3,000 blocks, and 11.4 KB at 133,000. The tiles take 18 MB and their code.
Beyond its replay, a block costs an attester about 0.6 ms of processor time and 15 KB of disk. A holder spends about 0.07 ms on a hint, 0.4 ms on a column of rows, and 1.5 ms on a piece with its replay.

## Crowding

The tables of level 0 in one group share a shard, so for 13 minutes all reads at the newest block ask the same 8 holders for one of their hints. They all ask that block's holders anyway.
A hint takes 25 to 75 µs once its pages are parsed, so 2,000 reads a second would take 2% of a core on each*. Level 1 spreads over 16 shards, and the others over 256 or more.
To spread level 0 by block would have made those 32 calls again.

## Limits

- A row's seal names its table's last block, which a client at first did not prove. That was [a bug](bugs/rows-of-another-chain.md).
- An attacker who fills rows in many blocks makes each list over those blocks read them. The cost follows the gas that was burnt, and the answer stays right.
- A holder's answer of 64 rows can be 2 MB, from 64 MB of pages, if all of them were ground. Holders must budget for it.

## What is left

Clients do not yet read lists. They should use `Find` when a locator fails, and bring `not_found` back with the block that it covers.
Holders could send transactions with their receipts, so that a log needs no replay: `Confirm` reads the start of each bundle. Lists should come newest first, and have evidence files.
