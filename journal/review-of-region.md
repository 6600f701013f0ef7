# Review of the region

The reviewer is a model that did not write [the change](region.md). The machine was overloaded throughout, which affects only the devnets' times. No product code changed.

## Which tests have which width

| width | tests |
| --- | --- |
| 16 hosts, as shipped | all with real processes; the lab's workloads; half of `TestDays`; those that set `Whole`, in the files for the region, withholding, room and costs, and one case each of rescues, newcomers and mirrors |
| 8 hosts, and 10.6 peers expected | every other test of the planners' simulation, or on `peertest`: most of those for repair and the bridge |

So most fault tests of repair do not run what ships. The narrow width resembles a network of full disks, and is not the same. The manual now says so. Porting their set-ups is still to do.

## The three late rescues, at the whole width

| test | result | verdict |
| --- | --- | --- |
| tricklers beside a slow last holder | seed 7 of 16: still one copy after 9 min 21 s | the product's fault |
| all other holders turn deniers | its own 21 seeds pass. Seed 38 of 39 more has 2 copies after 45 s | the product's fault, with 19 liars among 24 hosts |
| seven recruits that copy nothing | 82 seeds pass, most in 30 to 35 s. At least two took 45 s of 46 | not reproduced, with no margin |

With the tricklers, the holder sent nothing of its last copies from 11 min 6 s to 13 min 47 s, while two of them waited. Nine recruits had each asked it once for one of them, by 8 min 30 s, and none asked again for five minutes.
The likely cause is that a source which has refused ranks behind every untried one, and there are now 15 tricklers to try for each shard. That was read from `compareSources`, and not confirmed by a change.

With the deniers, 18 liars had the whole shard again after 45 s, while three of the four honest recruits did not.

Both are now tests of `late-rescue` that are expected to fail.

## The workload that was eased

`small/aimed` went from 40 peers to 64 after it refused requests. At 40 again, seed 7 refused 1 of 352, and seed 8 none.

The request was for the locator whose holders had been killed 4 s before, when 26 of the 40 were dead. It had one honest copy then, two after 4 s more, and five 3 s before the deadline.
The client called 29 peers, all in its first 0.8 s, and heard nothing after 0.24 s. It never called the four nearest honest holders that there were at the end, and asked no denier again.
One honest copy in reach is promised to be enough, however many have died, so this is the product's fault. Its cause was not traced. Two leads: the search may take so much silence for its own line's,
and a spare copy leaves no pointers until it learns that the others have died.

The unchanged workload is now `open/aimed`, a test of `hot-last-copy`. The one of 64 stays as an ordinary test. Nothing shows that it cannot meet the same fault.

## The other changed tests

These verdicts come from reading, except for the costs.

| test | verdict |
| --- | --- |
| relays and servers of peers alone `…CostNoHonestCopy` | sound. They ask for 8 honest copies as before, with the liars nearest, and add churn and a new client's reads |
| the reserve's | its behaviour is gone. The new test checks the newcomer's holdings exactly. Nothing replaces its last step, that a lost copy goes to the newcomer, which now has it already |
| places, from 11 to 18; a newcomer at the edge, from 10 to 15.5 | they follow the width, and are as tight |
| costs for each partner | looser: a restart makes 33 to 42 audits, where 30 were allowed, and a planner could raise its limit by watching more peers. Partners now have a bound of 40 |
| mirrors | `lacking` covers more than before. The successor's test now makes every peer plan at once, so it no longer shows how soon a far peer notices |
| the census's `TestLossesAreReported`, changed afterwards | sound. The shards that lost locators must now equal those gone from the disks, which is stricter. The count of shards on no host is looser: a scarce shard may be among them, and the test does not check that it survives only in mirrors |
| the push at height 2 | heights are now even, and its thresholds are unchanged |

A line of the changelog had landed under the fifth release, and was moved.

## Devnets of 24 peers and 60 blocks

| capacity | copies | largest folder sampled | `retire` |
| --- | --- | --- | --- |
| 150 MB | 8 to 13 after the load. About 3 minutes later 8 to 17, with a median of 13, and rising. It was not watched until 16 | 31 MB | 16 s |
| 20 MB | 8 to 12, and steady | 18.2 MB | 61 s |

Not tried: a false *spares* flag, the release's peers beside new clients, and the small side of a partition at the whole width.
