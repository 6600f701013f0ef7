# Following an Ethereum chain

**The problem.** [Bundles of Ethereum's blocks](ethereum-bundles.md) existed, and nothing made them from a real node, signed them, or told a peer which chain it served.

Figures are from a Xeon that other work kept busy, on chains from `test/ethereum/traffic.mjs`. Timed runs had four cores to themselves.

## What attesters sign of the rules

[A review](review-of-chains.md) found that EIP-2124's hash covers only when forks begin. A root file with another blob schedule, or another fork at block 0, would pass it, and could give a wrong trace.

| option | result |
| --- | --- |
| the config's hash in the checkpoint's text | a fork changes it, so old root files could verify no new checkpoint, even for old blocks. A root file with no attesters has no signature at all |
| the config's hash in block 0's leaf | no fork could ever be added |
| **in each leaf, the hash of the config without the forks still to come** | a new fork keeps every earlier leaf. Any other edit is refused from the first block that it affects, with or without attesters. It costs a locator 12 bytes |

The hash goes by the names in the config's JSON, so a field that go-ethereum gains cannot be missed, and a test pins its value.
Three fields nearly slipped through. If `petersburgBlock` or `eip170Block` and `eip170Time` are absent, geth uses another fork's start, so naming a later one changes earlier blocks. They always count.

**A stale genesis file is the other danger.** Osaka and the blob forks change no header, and most blocks run the same on both sides. A follower and attesters that all lack such a fork would sign the old rules for good.
So each asks its node's `eth_config` whenever it learns of more final blocks, and compares the fork ID, the chain ID, the precompiles and the blob schedule. That stops them when the node's head crosses the fork, a little before finality does. A node without the method passes.

## No roll call

The plan was to share the archive's roll call and its guard against stray attesters. Those exist because Larchain's node *chooses* its blocks: restored from an old copy, it could lead attesters along a second history.
A follower chooses nothing, and each attester asks a node of its own. So the follower uses only `history.Tally`, which was shared already, and checks that its leaves lead to the pin before it offers any.
The root file's flags and its copy in the folder moved to `node/rootfile`, for both.

## The folder

| option | result |
| --- | --- |
| a file for each block, as in the spike | a sync for each, and no checksum |
| bundles in geth's own database | one damaged file would cost both. Not built |
| **two Pebble databases: bundles, and geth's state** | one sync for 64 blocks. The state can always be made again from the bundles, whose heads hold whole blocks, even if the node has dropped them |

geth writes its state only when a buffer fills, which a quiet chain never brings about. After a crash it would then execute the whole chain again. So the follower commits every 1,024 blocks.
A test starts it on each mix of an old, a new and a missing half. Another kills the real program 24 times during an import.

Blocks come by `eth_getBlockByNumber` alone. `debug_getRawBlock` would be a second path that public nodes lack. era1 files are not read: geth imports them, and exports again.

| 448 blocks, 11,425 transactions, 828 Mgas, three runs | |
| --- | --- |
| Mgas a second, from the start of the program | 164, 145, 136 |
| processor time | 12.5 to 14.1 s, so 2.4 of four cores were busy |
| peak memory | 181 to 191 MB |
| disk | 52 MB of bundles, and 55 MB of geth's |

Each block runs twice: once in geth's chain, in order, and once on a recording tape, on all cores. The two take turns. Overlapping them could gain at most 1.6 times, and the target of 100 is met, so that was not built. A state that does not fit the caches is unmeasured.

## What a real geth showed

**`erc7562Tracer` was refused for an ordinary transaction.** It shows the slot of an `SLOAD` that runs out of gas, which the transaction never reads. The earlier entry had accepted such refusals, and 1,000 sampled transactions met one at once.
Now a replay also reads what a failed step would have. Such a step costs about 120 gas where a read costs 2,100, so only the first 16 of a transaction count. Refusals in ethereum/tests fell from 11 to 3.

**A peer that missed a fork blamed the others.** I had taken "bans no honest peer" as settled, since a block with other rules is an excuse and no lie. But a partner has only four excuses.
Three of ten peers kept the old root file for 100 s after a fork:

| | before | with the horizon at the fork |
| --- | --- | --- |
| audits that they failed honest partners on | 5 to 7 of about 16 | 0 |
| bytes that each received | 25 to 46 MB, against 3 for the others | 2 MB, in the two that were recorded |
| their status | all is well | asks for the new root file |

A proved leaf with other rules is exact evidence that the root file is out of date, and no sender can forge one. So repair's horizon now ends at the lowest such block. Ending the peer was the simpler rule, but then a fork would take away most copies of the old blocks at once.

The same test showed that a restarted devnet could start peers before the follower had added the fork to the root file. The follower now writes that file before it listens.

## Memory

| peak of 10 peers, median and worst, in MB | |
| --- | --- |
| Larchain, 300 blocks, without go-ethereum linked | 50.9, 51.8; 50.8, 52.1 |
| the same, as built | 55.6, 56.4; 55.4, 55.9 |
| Ethereum, blocks of 200 transactions | 73.0, 74.2; 68.9, 71.1 |
| the same, with 9 MB less room for garbage | 66.7, 70.1; 66.5, 69.5, for 2 to 6% more processor time |

A Larchain peer grows by under 5 MB, nearly all of it the program's own pages. An Ethereum peer misses its 70.
I guessed at the replay's garbage, but the live heap stays under 15 MB. The process's map shows 16 MB in `crypto.keccakCache`, a fixed table of go-ethereum's that has no switch. Without it a peer would be near 58.
Less garbage only reaches the line, and would be a setting for one chain, so it was left out.

## What remains

- go-ethereum's cache, above. A switch upstream is the cure.
- The follower has met only geth, and no large state.
- A chain that reorganises a signed block needs a new network. With `--depth`, the operator chooses that risk.
- Attesters read a part of up to 1 GiB. A transaction of over 100 Mgas could make a longer one, on a chain from before Osaka, and its block could not be signed. No small cure is sound:
  - Attesters could skip a part that is too long. Then a lying follower could call any transaction too large, and have that signed for good.
  - The limit could rise, or follow the header's gas. It is an attester's only bound on what a follower sends, gas does not bound the code in a genesis file, and both programs hold a part several times over, so the chain would stop on memory instead.
  - The follower could send only the first reads of such a transaction, enough to pass 14 MiB, and attesters replay until those run out. That proves `too_large` in bounded memory. But it changes the feed and the follower's folder, and attesters would no longer replay all that they sign. It is the design to build, if such a chain appears.

  The second was [built later](bugs/a-huge-transaction-stopped-attesters.md).
