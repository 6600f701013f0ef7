# The last outside check

A model that wrote none of the product listed the promises of the brief and of [the guarantees](../docs/guarantees.md), compared them with what [the soak](../test/system/README.md#the-soak) judged, and mended the soak.
The aim was one record of 30 minutes and 100,000 answers with no wrong answer, no confirmed item lost, no honest peer banned, and no refusal with a holder in reach.
**[The last record](#the-last-records) meets the first three, and misses the fourth: 16 refusals count against it.**

## The promises, and how a record is held to each

| promise | the check | before |
| --- | --- | --- |
| An answer is the archive's | the bytes of each trace, read, call, list of logs and page of a history, from gateways, commands, Go, JavaScript and `verify`, against the node or geth. A failed call's message too, at gateways and in JavaScript | any two failures with the same output passed |
| Refusals are explicit, and come in time | a listed reason, within the timeout and 0.5 to 1 s for the driver, also while the client is cut off | a client that was cut off was not judged |
| Evidence verifies offline | `verify` gives what its command gave, a proof of absence too | a refusal could pass as "not yet confirmed" |
| `not_found` is proved | it may name only blocks before the hash's own | the same |
| One honest copy in reach is enough | no request for confirmed data is refused. In a partition the driver reads the disks of the honest peers on the client's side, and excuses a refusal only if they lacked an item that it may need when it asked | 0.1% could be refused, and anything in a partition or for 10 s after, on either side |
| Stored means five receipts | distinct keys and hosts, for each bundle, locator, page and tile | the same |
| Stored stays retrievable | after the bridges have ended and nine more peers have lost their disks, a new gateway reads every block, and each confirmed item is looked for in the honest peers' files | two locators of each block were tried |
| Copies come back | each of those items then has five copies, on peers that pass audits | printed, and not judged |
| New blocks arrive | each that is final when the faults end is stored and indexed before the bridges are ended, 45 s later | the same |
| Each event comes once | filters and sockets at three gateways, and a filter and a subscription in JavaScript, against the archive's list | no subscription in JavaScript |
| Liars are dropped, and honest peers are not | the clients' files of bans | the same |
| An ID follows from its address | peers move to other hosts' addresses, and at the end each ID is checked against the hash in the protocol's page | nobody moved, and no ID was checked |
| An attester signs one history | each is killed, wiped and rolled back, and twice all four at once. None may say `refusing`, and no client may see a conflict | the same |
| A slice can die | two of four slices are killed, one loses its folder, a source dies and another hangs. What `tally` calls placed counts as confirmed, and a tally that begins after the slices' end must place every block | the same |
| Memory is bounded | 128 MB for a peer and 512 for a gateway; and apart from that, the target of 60 MB | only 60 and 512 |

`doctor.py` spoils a record in 28 ways, or 24 on Ethereum, and the checker must notice each. It had 12, and did not run on Ethereum.

**Two faults of the driver.** It learnt that the backfill's index was placed only between runs of `tally`. A tally that began its proof just then ran for over 10 minutes, so every refusal of state counted as "not yet confirmed".
The slices' exit codes now say so. My first mend then no longer required any tally to end, which another model noticed.
The driver could also give a fault to a new peer that was still making its key.

**The load** used to be 26 callers that each paused after an answer, so a slow network was asked less. Now 63 callers share a fixed rate, and make up for slow answers.

## What it cannot see

- The node runs Larchain's calls and tracers by the same code as the clients, so only Ethereum's record compares with an independent program.
- Peers and bridges save no bans, so only the clients' are read. Replies are encrypted, so it cannot count each lie.
- Receipts are counted over all bridges and the whole run, not at the moment of confirmation. The last look at the disks reads the heads of frames, not their bodies.
- In a partition, it does not know which bundles and pages a read, call or search needs. So any missing one up to its block excuses the refusal.
- An unknown hash counts as answerable unless the index is over 10 blocks behind. With a shorter lag no holder of the newest page may exist, and the refusal still counts against the product.
- The folders are in memory, and all lines are loopback. There is no power loss, full disk or slow line, and no source lies.

## The runs before the last fix

All ran on one machine of 32 cores, whose other cores were busy. These six had 8 cores or 4 of their own. With the default 16 shard bits, 2,000 blocks give each peer 5,000 small files, and the 40 peers' upkeep alone
takes 5 to 6 of 8 cores: a quarter of that is the collector, 15% repair's planner and 8% the check that no open file has been removed. So runs 3, 5 and 6 were made lighter, to find faults that are not starvation.

| run | chain, seed; cores | seconds | right answers; wrong | refused with a holder in reach | late | also |
| --- | --- | --- | --- | --- | --- | --- |
| 1, with the old checker, at a598475b | Larchain, 101; 8, full | 786 | 26,846; 0 | **49**, and 10 in a partition | **6** | both faults of the driver. The 49 show only once the backfill's index is marked as placed |
| 2 | Larchain, 102; 8, full | 280, stopped | 8,294 requests, not judged | some calls and unknown hashes | | stopped, since it repeated run 1 |
| 3, with 8 shard bits | Larchain, 103; 8, half idle | 841 | 42,106; 0 | **1** | 0 | |
| 4 | Ethereum, 104; 4, full | 579 | 13,559; 0 | **1** | 0 | |
| 5, with a backfill of 600 blocks | Larchain, 105; 8, full for half of it | 755 | 33,701; 0 | **54**, of which 40 were the checker's | **9** | |
| 6, with 8 shard bits | Larchain, 106; 8, a third idle | 721 | 42,376; 0 | **1**, which was the checker's | **1** | |

No judged run lost a confirmed item, banned an honest peer, or skipped an event. Each failed the target of 60 MB for a peer, with peaks of 115, 77, 101, 104 and 76 MB, of which 34 are the program's pages.

- **Run 1's refusals** were 40 calls, 4 reads and 5 searches in JavaScript, all with the cores full. A call's median took 0.9 s there, and 0.08 s in run 3. They are the known issue `late-calls`.
- **Run 3's** was [a bug, now fixed](bugs/the-index-was-asked-once.md).
- **Run 4's** came 7 s after a partition had ended, with the cores full. The gateway took the network for overloaded, and refused early, as it is meant to.
- **Run 5's.** Forty were traces, on the large side of a partition, of blocks that the small side's bridge had stored while the other bridge was down. The checker had not read the disks for the 35 that were `not_found`, with a true `through`.
  The blocks of the other 5 reached that side only while the requests were open, and it read the disks after that. It now reads them for both, and takes a copy's time from its file. The other 14, and the late replies, were calls and a search with the cores full.
- **Run 6's** was `verify`, which rightly repeated a proof of absence from just before its block was stored. It is now held to its command's outcome.
  The late reply was a refusal in JavaScript after 8.5 s, for state that was not yet confirmed, while the backfill filled the cores.

## The last records

These ran once, side by side, at 2e888015, on seeds that were drawn at the start. **Both fail the checker.** It noticed every doctored copy of each.

| | Larchain | Ethereum |
| --- | --- | --- |
| seed; requests a second | 962025107; 80 | 619898938; 30 |
| peers, and liars among them | 40, 8 | 20, 4 |
| cores | 17, 76% busy, and over 90% for minutes | 5, nearly always full from 420 s until the faults ended |
| seconds from first request to last | 1,827 | 1,668 |
| outages of programs; partitions; reorgs | 276; 2; 34 | 226; 2; 0 |
| requests | 146,993 | 39,539 |
| answers equal to the archive's | 137,782: 68,086 traces, 39,987 reads, 22,944 calls, 6,012 searches, 753 absences | 34,517: 26,600 traces, 6,206 reads, 1,711 searches |
| wrong answers | 0 | 0 |
| confirmed blocks; their items; lost | 3,443; 69,530; 0 | 5,048; 34,640; 0 |
| fewest honest copies at the end | 8 | 6 |
| honest peers banned; IDs that do not fit | 0; 0 | 0; 0 |
| events; skipped, or repeated without cause | 115,507; 0 | 224,291; 0 |
| refused with a holder in reach | **16**: 15 unknown hashes, 1 search. No trace, read or call | **2**: a read and a search |
| refusals excused: not yet confirmed; client cut off; item beyond a partition; range too long | 6,665; 277; 16; 4 | 4,049; 33; 0; 2 |
| replies past their deadline | **4**, all refusals in JavaScript, the latest after 8.6 s | **8**, all refusals, the latest a command's after 11.3 s |
| from final to stored: median, most | 4.5 s, 85 s | 46 s, 382 s. **685 blocks were not readable when the bridges were ended** |
| retirements that ended; that took over 300 s | 8 of 8; 0 | 3 of 6; **1**. The end of the faults cut 2 short |
| peak MB of a peer; a gateway; a bridge | **111**; 331; 907 | **126**; 280; 630 |

- **The unknown hashes.** For each, 3 to 5 final blocks were not yet indexed and stored when it was asked. Fourteen came while the node was dead for 34 s, or just after: it had died with three blocks unconfirmed. One came in a partition.
  A proof needs the newest known block's page, so perhaps no holder had it. But the gateways proved four other hashes absent in those seconds, each after 6 or 7 s, and the disks were not read then. So the cause is not fully traced, and they count. This is `unproved-absence`.
- **The search** asked JavaScript for the logs of 1,514 blocks, with the cores 95% busy. One gateway said `too_large` and two ran out of time, so it was `unavailable`, with no shorter range to try. It and the late replies are `late-calls`.
- **Ethereum's two refusals** came at one moment, with the cores 98% busy, when a gateway took the network for overloaded. The retirement that took too long is `retire-waits`.
- **Ethereum's 685 blocks.** The follower lost its folder 176 s before the faults ended, and was then rolled back twice and paused. It had executed the 5,000 blocks again only as the bridges were ended, so no checkpoint was signed for about 220 s.
  That is within the promised 30 minutes, but the wait grows with the chain. This is `wiped-follower`.

The two new issues have only the soak as their test, in which they show by chance. Neither has been run in the shorter form that the list of open cases gives.
