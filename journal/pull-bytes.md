# What a pull carries

**Decision.** The reply to a pull names its code by hash, and the puller asks for what it lacks. A stub leaves out the
hashes that it shares with the one before. Copying a share takes 15% fewer bytes among 100 peers, and about 11% fewer at full scale.
A client with many fetches in flight does without spare pieces, and gets 5% more blocks a second.

## The problem

Nearly all [upkeep](upkeep.md) is pulls. A request could name 24 blobs that the puller had, and all other code came again in each batch of three or four blocks.

    cd experiments && go run ./pullbytes -seed 51

Seven real peers on the simulated `wan` hold 40 of the 512 shards of 65,536 blocks of the default ledger: 5,120 blocks, and about 1 GB. An eighth copies them.
It starts *empty*, or with *half* of the shards. The table has the KB that all eight sent for each block copied, without IP and UDP headers.
Each cell is the mean of runs on the links of seeds 51 and 52, whose totals differ by 0.6 KB at most.

| KB a block, empty / half | at `96cc2d0` | code named | **and stubs shared** |
| --- | --- | --- | --- |
| bundles' data | 151.7 / 151.8 | 151.7 / 151.8 | 151.7 / 151.8 |
| **code, its hashes, and bundles' framing** | **25.4 / 24.4** | **1.8 / 1.3** | 1.8 / 1.3 |
| locators' data | 12.9 / 12.9 | 12.9 / 12.9 | 12.9 / 12.9 |
| **locators' stubs and keys** | **20.1 / 20.1** | 20.1 / 20.1 | **11.7 / 11.7** |
| packet headers | 6.6 / 6.6 | 5.8 / 5.8 | 5.6 / 5.6 |
| audits | 1.5 / 2.3 | 1.5 / 2.1 | 1.6 / 2.1 |
| requests, and pieces sent again | 1.2 / 1.3 | 0.9 / 0.9 | 0.8 / 0.9 |
| listings and summaries | 0.02 / 0.04 | 0.02 / 0.04 | 0.02 / 0.04 |
| in all | 219.3 / 219.4 | 194.7 / 194.9 | **186.0 / 186.2** |
| seconds for the copy | 107 / 50 | 100 / 46 | 95 / 43 |

Only replies to clients have spare pieces, and a batch carries no checkpoint. The transport, listings and audits had been suspects, and together are 4%.

## Code

| option | |
| --- | --- |
| 4-byte hashes in the request | about 280 fit. Not built: a client with the best 256 [still gets 5 KB a trace](code-placement.md#bytes-for-a-trace), and collisions need a retry |
| hashes inside each part | not built: the puller would wait a round trip for each item with new code, or hold a whole batch unchecked |
| **hashes in the reply's first frame** | the request for lacking code overlaps the rest of the batch, and whole hashes cannot collide |

An empty peer made about 410 requests for code in 1,800 pulls, and one that had half made 85 in 900. The store no longer samples its bundles for popular code.

A batch of over 3 MB takes all the memory that its sender allows one address, so the request for its own code is answered "busy". Giving up there
would have pulled that batch for ever. The puller waits instead, and a test covers it.

A wrong name is now withholding, and no longer a lie: the puller cannot tell it from code that the sender has just lost. It keeps the items before the one that needs it
([at first it kept none](review.md#a-fourth-reading)), and audits the sender. A wrong blob, or the name of a real one in the wrong place, is still a ban.

The further call might slow a rescue. `experiments/repairtime -lone` has almost no code to save, so it shows only that cost. These are means
and standard errors of 19 runs each on seed 71, which was the worst of seeds 71 to 73 for the change:

| seconds until | before | after |
| --- | --- | --- |
| the median lone shard has 2 copies | 33.5 ± 1.5 | 36.8 ± 1.5 |
| all have 2 | 53.8 ± 1.0 | 55.3 ± 1.2 |
| all have 8 | 71.4 ± 1.3 | 71.7 ± 1.2 |

## Stubs

A locator's stub is larger than its data. A shard's locators come in order of block, and with 9 shard bits about 56 fall in each epoch, so half of each path is the one before.

**This saving fades as a network grows.** With 16 bits a shard has a locator in under half of the epochs, and by that count saves next to nothing.
A bridge's batches have the same form; what they save was not measured.

## What is left

Of the 186 KB, 165 are the items' own data. Zstandard takes [under 2%](locator-form.md#making-room-elsewhere) off a bundle. Less upkeep must now come from fewer copies made.

An audit still brings its bundle's code. That also tests that the holder has it, and audits are 1% here.

## An auditor's bytes

A client cannot spend a round trip on its code. But one that has many fetches in flight is limited by its line, and can trade a little time for bytes.
These are from `TestAuditorFillsTheLine`, changed to 1,500 blocks, on seeds 61 to 63:

| | blocks/s | KB received a block | KB sent |
| --- | --- | --- | --- |
| 64 blobs named | 32.0, 32.4, 31.9 | 184 | 5.0 |
| 128 in every request | 32.3, 33.1, 32.8 | 180 | 8.5 |
| **beside 8 other transfers: 128 in the request for parts alone, and no spare pieces** | **34.1, 34.0, 33.0** | **173** | 5.2 |

The second row only moves the bytes to the uplink, since a dozen probes carry the list. In the third, the offers' sizes are about 2% too high, which did no harm that showed.

The lab's auditor asks at a fixed rate, which had been just more than its line could carry. This is `lab generate --variant auditor --auditor-rate 34
--peers 80 --clients 100 --rate 5 --blocks 3100 --duration 90s`, simulated, once each on seeds 81 and 82:

| | blocks/s | useful Mbit/s | refused, of 3,070 | p50, ms |
| --- | --- | --- | --- | --- |
| before | 33.1, 33.0 | 44.1, 43.6 | 32, 19 | 940, 1,020 |
| after | 33.9, 33.8 | 45.0, 44.5 | 0, 0 | 301, 412 |

The line now carries about 34 blocks a second, so a higher fixed rate would still be refused in part. A line with room to spare was not measured:
there a bulk fetch waits a round trip for a lost piece, and gains nothing for it.

## A wrong measurement

The first run showed 190,000 reads and 280,000 lookups, and 20 KB more a block. The peers had found the other 472 shards short of locators, and were making them again.
The experiment now hides that ability from them.
