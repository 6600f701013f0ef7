# A check of the rule for deleting, and of the bound on a host

By a model that wrote none of [the rule](deleting.md) or [the bound](identities.md). Each result on real processes is one run, on a heavily loaded machine, and most had their folders in memory.

## Found

| fault | state |
| --- | --- |
| [invented names used up every host's bound](bugs/invented-names-use-up-a-bound.md), so a bridge wrote only to liars | fixed |
| [a journal that is gone after a crash, another store's files, and a manifest that is harmed under a running peer](bugs/record-of-holdings-lost.md) | fixed |
| a folder with none of the store's files passes for new, and retires: 24 of 24 blocks were on no peer | [fixed](bugs/record-of-holdings-lost.md) |
| on a full disk, nothing said that a retirement waited for missing data | `/health` says so. The command still cannot |

## On real processes

`harmed_last_holder.py` harms a last holder among 6 peers and retires it. If it waits, it gets its files back or abandons them. Then clients trace all 24 blocks from the others.

| files | harm | outcome |
| --- | --- | --- |
| bundles | away, a folder in its place, emptied while running; one bit while running, on a full disk | waits, and then loses nothing |
| bundles; code | cut, zeroed or one bit; away; each after a kill | the journal mends it, and nothing is lost |
| code; manifest and bundles; the whole store | zeroed or removed while running; the store also zeroed while stopped | waits, and then loses nothing |
| manifest | a folder in its place; removed while running | waits for it; saves it again, and retires |
| history; journal | away, zeroed; zeroed while running | retires, nothing lost |
| locators | away; one bit | retires. The others had rebuilt them after 79 s |
| journal | away after a kill | waits even once it is back, since the new one has its name. `--abandon` ends that, with nothing lost |
| bundles, with and without the manifest, also on a full disk | away or one bit, and then `--abandon` | just the blocks that it lists are lost; with no manifest it lists shards |
| a folder of the third release | bundles or history away after a kill; one bit in bundles and in its list | nothing lost |

`lowered_capacity.py` restarts a last holder of 76 MB with 40. With a file of bundles away and kills every 10 to 40 s, and with read errors in a file of code, all 600 blocks traced afterwards, and the folder came to 37 and 33 MB.

With 10 honest hosts and 8 that run 10 peers each, all 128 shards were on an honest host when the bridge ended, and 32 on just one. With the third release, 120 were, and 77 on just one. No ID was chosen.
`twenty_peers_a_host.py` upgraded 160 peers on 8 hosts from the third release. With no bridge, every sampled hash gave the same trace, also once the 128 peers past the bound were killed.

Of the 24 older scripts on lost data, 22 passed before these changes and 23 after. Two first ended in their set-up on the loaded disk, and passed in memory. The others:

- Read errors in a file of code, and then a wait for a drop. No verdict, since no shard may go meanwhile. `FILE=blobs HARM=eio lowered_capacity.py` replaces it.
- Read errors under a running peer, and then `retire`. It waited past the script's 200 s for hosts in two runs of four, and passed in the others. That fits the 5 minutes that a peer gives others when its first run was too short to count them, which was [confirmed later](review-of-shuffle-and-certificates.md#two-older-scripts-that-gave-no-verdict).

## Changed tests

| test | verdict |
| --- | --- |
| the store's | as strict, but for the checks that code is freed, which the rule reverses. They dropped shards through a call that peers never use. That call is gone, so they now go through `DropProved` |
| `TestALastHolderDoesNotRetireOverFilesThatWereAway` | had not followed the rule. It must now wait with the manifest away too |
| `TestABackfillIsLeftToTheBridge` | eased. Its old form failed in 2 runs of 4. [Fixed](identities.md#cost), and restored |
| `TestARetirementDoesNotEndOnTheProofsOfTheDead`, `TestLostBlocksAndLocatorsArePublishedAgain` | given more peers. With the old numbers the first failed, and the second in 1 case of 4. Both are fixed, and restored |
| `TestASybilClusterThatOutnumbersASmallNetworkGetsNoMajority` | deleted with its rule. Such a crowd needs only a quarter as many hosts as there are honest peers, so the rule and the test are back |
| `TestAnOwnerOfFewHostsCanTakeAlmostNoShard` | held 100 seeds to the aim for ten. The first ten give 5.8 for an aim of 5. On full disks, 8 hosts among 200 can take 216 shards. Both are now open tests |
| the simulation's check of copies in a partition | now allows for squatters and for the 6% that a peer keeps free, as documented. For a shard that the peer holds already, the documented share is 4% |
| the others of repair and placement | as strict |

## Left as it is

- Missing locators hold back nothing, and unread ones do. The first were rebuilt, as above. A bad sector in a file of locators with no index holds its shard until the peer retires with `--abandon`.
- A lost manifest stops every drop. The way out is `--abandon` and an empty folder, and the advice now says so.
- `--abandon` also covers what becomes unreadable while the peer retires. It lists that, and deletes nothing.
- A file that is full is now tested, with a limit of 2,000 bytes and a power loss at every write. No test writes 2 GiB.

## What left the store

It had 5,762 lines before the manifest and 5,849 with it. It has 5,754 with the fixes above.

| went | since |
| --- | --- |
| the drop with no proof, and two checks that only it needed | `DropProved` makes both |
| a start's own search for duplicate frames | a review does that |
| a start that is unfinished until litter is removed | an index is tied to its files' generations, so litter is harmless |
| an age for each unread range | no age ends a doubt, so one for each table sets the time of the next try |
| a second way to set bundles aside, to review a table and to give up salvage; two listings at a start | one of each does |

The rest of what an earlier review expected to go, some 900 lines, was the roll. The manifest took its place, so that a damaged bundle can be named, and others can prove just that one.

## The size of all the fixes

The fixes for lost data and wrong answers were meant to leave less code. Together they added about 860 lines, without tests and the lab.
Removing denials took out 579, and removing the node's keys 340. The link to the pin added 627, the one rule for dropping 301, and the bound on a host about 440.
