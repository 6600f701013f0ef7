# A review of Ethereum chains

The reviewer is a model that wrote neither [the network](ethereum-network.md) nor [the clients](ethereum-clients.md). It used real processes, and geth 1.17.12 on a chain that is Amsterdam from block 0.
It found no wrong answer and no lost data. It mended [a full disk's message](bugs/a-full-disk-under-the-follower.md), [evidence's memory](bugs/evidence-of-empty-blobs.md) and [a fork that could go unnoticed](bugs/a-node-that-could-hide-a-fork.md).

## What was tried

| attempt | result |
| --- | --- |
| an edit of the config that keeps the fork hash, by reading each field's uses | none changes execution. The nearest is a `blobSchedule` entry whose fork has no time: the hash leaves it out, and so does geth's fee, though `eth_config` shows it |
| a false sender, by reading and the existing test | a peer's does not lead to the leaf. A follower's is refused by attesters, and by evidence for each transaction that it runs |
| a full disk, of nine sizes | with room again, each folder gave the signed chain |
| three signed blocks undone, with `--depth 0` | nothing more is signed, and the old branch is still served. The follower says `following` until the new branch is longer, and then `refusing` |
| 416 requests, 104 at once, for blocks that load 17 MB, 13 MB and 4,500 contracts | each equals geth's or is `too_large`, the same way every time |
| filters and subscriptions at an oversized block | a filter is refused with the reason, and one that the bloom filter rules out goes on. A subscription went silent for good, which was passed to the review of searches |
| `compare` with geth's Amsterdam traces, in 11 settings | 95 changed members were each found. Of 110 true traces, an empty one was taken for another tracer's, with the advice to give `--tracer` |
| precompiles of 40 to 50 Mgas, with a timeout of 0.2 s | refused after 0.2 to 0.8 s |
| the page in Chromium | right, and now tested. For a transaction that is not stored, its advice to use the command line is of no use |
| the outside cases, again | 18,969 + 2,448 traces equal geth's, with the three refusals that the manual lists. The five mainnet blocks pass |
| Larchain, before and after: 870 answers of a gateway, on two devnets | equal but for each network's own chain ID. The earlier evidence verifies |

## The changed tests

`TestCacheFetchesABlockTwiceAtMost` names the constant that stands for a whole block, which rose from 4,000 to 4,096. It counts the same fetches.

`late.test.mjs` waited 300 s for every peer to lack nothing. On two cores that nearly ran out, and the test took 336 s for its usual 60: [repair leaves spare copies](../docs/protocol/repair.md) for up to 9 minutes when cores are full, and the peers with the new root file lacked up to four bundles each.
The test is about the stale peers, so now only those must lack nothing, within that time. In return, every peer must pass an audit after all the stale ones have noticed the fork, and have lost no block. No audit may fail, as before.

## A peer's memory

go-ethereum's 16 MB cache of Keccak hashes is an unexported array, which every short hash touches at a random place. Only the build tags of two provers leave it out, and those replace the hash too.
So it takes a fork of the module, or a link to a private name that hands its pages back while other threads may be in them. Neither is worth 1 to 4 MB over the target.
