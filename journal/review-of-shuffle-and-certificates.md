# An outside check of the shuffle, the certificates, and retiring over damage

By a model that wrote none of them. It found two faults, which it then fixed itself, and [another has read those fixes](review-of-replaced-tests.md#a-review-of-late-changes).

## `retire --abandon` named 7 blocks where 10 were lost

That was one run of four, on a starved machine. Its folder was not kept, so the cause is inferred. No fault was found in the program.

The script picks any peer that has a file for each of four shards, wipes all the others, and takes one file away. It never checks that the peer has every block.
The three that were not named were 28, 32 and 36, which a bridge sends first of that shard. So the peer had probably missed one offer, and the script itself deleted their last copies.

| tried | result |
| --- | --- |
| can a peer have four files and not all blocks when the bridge ends? Simulated, with offers that take 4 s on average and a tenth that fail | 8 such peers in 8 runs. Two lacked just 16, 20 and 24 |
| the same on real processes, with busy cores or paused peers | none in 16 loads |
| can the manifest lag? A kill or a power loss at every change, the files of bundles away, and a bad bit in either copy of the manifest | in 1,004 cases no confirmed bundle went unnoticed. In 29 the store said that it could not tell |
| the script, on a peer that was seen to have all ten | it named just those ten, and just those were lost |

The command lists what this peer was given and cannot read. `status` lists what no peer has. `harmed_last_holder.py` waits until its peer has every block.

## Two older scripts that gave no verdict

- **Read errors under a running peer, and then `retire`.** Its first run can end before the peer has written `hosts`, and it then gives other hosts the documented 5 minutes, past the script's 200 s.
  Of two runs, the one without that file waited for hosts, and the one with it retired. With a wait for the file in the set-up, and the same limit, both forms passed.
- **A drop while bundles are set aside for a damaged contract.** No shard with such a bundle may go, and 14 of the 16 have one, so by the luck of its ID the peer often has nothing to drop. It passed as written, and with an ID that leaves it a shard to drop.

## The shuffle

Read against the promise of five durable receipts. Signatures, distinct hosts, the signer's address in the builder's own table, and the order of receipts and progress on the disk all held, by reading and by the existing tests of kills.
A lying owner alone, or a lying deputy alone, gained only delay, by reading. [Both together could talk their way past the samples](bugs/team-talks-past-its-samples.md), which is fixed.

Left as it is, and not tested:

- A team whose accomplices pass every check can cheat on under half of the places in each set of lots.
- A signer that is silent when it is sampled still counts. A builder also remembers a signer's examination for the whole run, even after a later sample has refuted it.
- An owner's receipts are saved before they are judged, up to 128 for an item. So a liar can hasten the rotation of the oldest.

## The challenge and the certificates

| condition | found |
| --- | --- |
| the client signs each use | a direct read signs the peer, the call, the time and the request. A carried warrant cannot name the peer, so holders decide by their own tables who may push. The test allows two flights |
| only an echo renews an allowance, and no port is proved | holds |
| one budget for all unechoed flights | [echoes could be saved up](bugs/echoes-saved-up.md), for 17 flights in place of 4. Fixed |
| signatures only for a long reply, and 200 failures a second | holds for direct reads. A carried warrant is checked once its block is found, whatever the reply's length |
| one certificate for each family, and no challenge to a private address | holds, by the carrier's address. That can be forged, which draws no more than a forged ask does |
| the notary's time | holds |

Only the third was attacked with a new test. The rest is by reading, and by the tests that were there.

## Changed tests

| test | finding |
| --- | --- |
| the simulation's check of copies in a partition | **the test was wrong, in both seeds.** In seed 2 the eighth host would have had 5.8% free, and in seed 22 one would have had 4.7%, where 6% is documented for taking a shard. Neither had eight others to drop to. It now allows only 4% for a shard that the peer owns. Seeds 1 to 64 passed before that change, and 1 to 4 after |
| `TestABridgesWorkDoesNotGrowWithTheNetwork` | had lost its check that settled items are on 8 honest hosts. That is back, and held in 64 runs. **Still looser:** 300 partners for 1,000, absolute bounds for the ratio of 1.25, and 16 copies sent where 8 to 11 were seen |
| `TestAThousandOwnersFetchEachItemOnceAndHearFarewell` | cannot be restored, since farewells now follow a settled range. The test above has both of its checks, with 1.1 copies fetched for exactly one |
| `TestABridgeAddsLittleWorkWhileEveryPeerIsBusy` | **looser:** 5 minutes for 10, and 1.1 copies handed over for 1. Its bound on offers is tighter |
| `TestSlowFirstPacketsSetOffNoStorm` | its limit is 1,141 for 921, since it follows the copies that are there. Runs copy 883 to 925, by its author's count |
| `TestANewClientSparesTheBootstrapPeers` | **looser by design:** 16 datagrams for 3 |
| `TestAClientThatGoesOnTracesInThreeLegs` | **looser by design:** with no notary, the client must have met that holder |
| `TestMirrorsGiveWayToDurableData`, and the test of tight disks | follow the new rule: mirrors must leave 10% free, where there had to be none |
| the test of a newcomer's mirrors | stricter, though it lets one listed mirror in 15 be unfilled |
| the others of repair, the census, the lab, fetch, placement and the bridge | as strict, by their diffs. The new code of the simulated world was not read |

## Real processes

Each ran once, with folders in memory, on a machine whose load was about 200. The builds were from before the last changes to crowds, backfills and mirrors.

- Of the 29 older scripts on lost and miscounted data, 26 passed. Two on a peer that counts its own host twice did not end in the time that there was. One, of read errors in a file of code, was stopped with no verdict: no shard may go meanwhile.
- An emptied folder waited for its files, and lost nothing. The fix for invented names has only simulated tests, and was not run here.
- A final transaction that no bridge has placed was `unavailable`, one devnet's evidence failed against another's root file, and `/foundry` gave no false balance.
- `rolling_upgrade.py` passed on two builds. It upgrades 14 peers of the third release one at a time, with the node's keys and the bridge, while the chain grows and a peer dies.
  Old and new clients gave the archive's trace for one transaction of each block at three mixed stages. Then all 160 blocks traced with no bridge and no node. It has no notary.
