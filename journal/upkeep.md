# What repair copied after a load

**Decision.** A bridge places what repair would, a peer that fails audits is told so and stops copying, and newcomers beyond the radius
wait in reserve. The radius rule stays as it was.

## The problem

Run J had 100 peers of 1.26 GB, and sent 2.5 Mbit/s a peer against a target of 1. Honest peers' items grew by 15% after the load.

    cd experiments && go run ./upkeep -seed 1 -blocks 1536

That simulates 100 peers, of which a sixth lie, and counts what each kind pulls. A *share* is what one peer holds at exactly 8 copies.
In run J's 12 minutes, 1 Mbit/s is about 9 shares. At `960e979`:

| shares pulled | seed 1 | seed 2 |
| --- | --- | --- |
| after the load, by liars | 16.6 | 14.9 |
| after the load, by honest peers | 15.6 | 10.3 |
| for three deaths and three joins | 6.4 | 6.9 |

The guess had been that the radius was nearly all of it. The largest part was one that the lab's count of items does not show: **the liars**. A bridge finds them out and goes
past them. They run the same repair as everyone, take themselves for holders, and pull a whole share each.

The honest peers' part follows from the copies at the load's end, 7.7. Drippers passed the spot check, which read one part of about 3 KB, and so 3 to 4 shares were
stand-ins for them. The rest was the radius.

## The radius cannot be made cheaper for nothing

The plan was to apply it only where a neighbourhood is improbably crowded. That was worked out on paper, and not built.

With `h` honest peers in the radius, the rule keeps `h` honest copies whatever an attacker grinds. Eight ground identities hide well in a count whose mean is 8.
So any rule that lets `s` peers in the radius go without a copy lets a patient attacker keep just under its threshold, and leaves `h - s`.

| peers that may go without | extra copies, with a sixth lying | chance that 8 attackers can hold all |
| --- | --- | --- |
| **0** | 6.5% | **0.03%** |
| 1 | 3.6% | 0.3% |
| 2 | 2% | 1.4% |

Letting those copies trickle in over hours would have moved them out of the measured time, and saved nothing.

So the bridge now makes them. **These copies are moved into the load, not saved.** It is the safer place: a surrounded shard's honest holders no longer get new
items only through the attackers. The steady cost of filling a newcomer's radius remains, and is the floor of one share a join.

## What changed

| | before | `7ad5511` |
| --- | --- | --- |
| pulled by honest peers after the load, seeds 1 and 2 | 15.6, 10.3 | 1.1, 0.6 |
| honest copies after that, mean; fewest | 8.96, 8.53; 8 | 8.96, 8.58; 8 |
| pulled by liars, seed 2, with `-busy` after the change | 14.9 | 2.5 |
| pulled by liars, seed 1, on idle machines | 16.6 | 15.9 |
| 100 real peers, 3,000 blocks, one run each: load | 55 s | 48 s |
| and on disk | 5,787 MB | 5,020 MB |
| and honest copies, mean; fewest | 8.2; 7 | 8.2; 7 |

Finding a liar out and telling it takes up to half a minute. On idle machines a share of 21 MB is copied sooner, so nothing is saved. A share of 1 GB is not.

A liar is only advised to stop, and a real attacker need not. Refusing its pulls was rejected unmeasured: it can read as a client, and a broken but well-meaning peer would ask again without end.
A vote among the holders was rejected too, since ground identities could then keep an honest peer from copying.

## Newcomers in reserve

A newcomer among the nearest 8 but beyond the radius copied shards that had 8 holders without it. Now two such peers wait until a holder is lost (`06e77f9`).
The radius does not rest on them, and 8 of the nearest 10 still hold the shard.

| shares | without | with |
| --- | --- | --- |
| three deaths and joins in a fresh network, seeds 3 to 6 | 5.4, 6.0, 7.5, 4.9 | 4.9, 4.9, 5.6, 4.6 |
| 40 of each, seed 7 | 61.8 | 56.6 |
| honest copies after those, mean; fewest | 9.81; 8 | 9.54; 8 |
| a death in [steady churn](newcomers.md) with no liars, two seeds | 1.36, 1.31 | 1.32, 1.32 |

So it saves a sixth at first, and little once surplus has built up. On a growing chain a bridge will in time write to a reserve, which then takes the shard.

## What went wrong

- A peer that denies cannot be audited, so once doubted it stayed so. It is now polled. And each holder learned of it only by being pulled from, which failed its test in 4 runs of 24.
- An audit that was merely excused counted as a doubt, and a busy answer to a spot check as dripping. A reader found both.
- `TestARestartOfEveryPeerCopiesNothing` failed 1 run of 18 before this work, and 3 of 18 during it. More copies made its bridge's offers late, which left parts of shards on stand-ins.
  After a restart those probably passed for whole among each other. With pulls held until 8 copies are audited, it failed none of 35; [quicker rescues](calm-repair.md) came in between too.

## Fault tests that failed now and then

Each cause is from a trace of failing runs. No test was changed. Failures this rare prove little by their count, so each row has a commoner sign too.

| test | cause | sign, before and after | failed before | after |
| --- | --- | --- | --- | --- |
| `…StopsCopyingUntilTheyDo/stall` | a holder could audit the newcomer only once it had pulled from one of that holder's shards | the latest pull began 129 s after the join; now 51 s, of 120 allowed | 1 of 108 | 0 of 150 |
| `TestARestartOfEveryPeerCopiesNothing` | a peer that called while a ping of it was failing got no new ping, and stayed out of the table for two minutes; its shard seemed short | about five such peers a run; a test of its own, which always failed | 2 of 84 | 1 of 100 |
| the same, that last failure | a hole from the load was mended only after the restart | loads whose last hole closed over 15 s after their end: 4 of 57; now 0 of 100 | 1 of 100 | 0 of 100 |

The last cause is inferred from the slowest loads, since that one run's trace did not say why it waited. A bridge's write of nothing new made a shard filling for 4 s, and then the status was as before.
A partner that had polled in between never asked again, and waited out its 45 s. The guess had been a stand-in that no walk meets, which the trace refuted.
Polling filling sources every 10 s worked too, but a stale flag would still have held back nudges. Counting such writes in the status is shorter, and asks nothing while nothing happens.

Two reported failures did not recur, and nothing was changed for them. The `deny` case passed 108 runs before and 150 after, with 50 s to spare in those 150.
`TestABackfillIsNotSentToInventedPeers`, which had failed once in about 280, passed 1,300. In 2 of the 900 that were traced, the bridge's table had 97 peers for 96.
One with 95 would widen the radius, and might fail the test, but none was seen.

## Drippers that passed on an empty block

A later run of 100 peers of 1.15 GB, at `41f76eb`, sent 1.115 Mbit/s a peer. Three deaths and joins explain about 0.65. The guesses were deniers that pull
again and again, long listings, and large audits. The packets that each peer received bore none of them out:

| peers | packets received in the 12 minutes, thousands each |
| --- | --- |
| the two honest newcomers | 1,430 and 1,580 |
| **the three drippers** | **670, 680 and 1,350** |
| the other 12 liars that lose copies, there from the start | 6 to 37 |

So drippers took about a quarter of all packets, and were the only liars that the doubts did not stop. One still seemed to be copying at the end, when no honest peer was.

One bundle in 60 is of an empty block, and under 1 KB. A dripper sends that within the 5 s that any read may take. One such pass makes it sound to that holder,
until a routine audit that may be half an hour away. Neighbours share most of their shards, so one holder can give it a whole share. That holder also counts its copies.

Now a bundle that is too small to show speed is followed by another (`8a08064`). On 48 real peers with 2,000 blocks, 10 of them dripping, seed 42, one run each:

| | `ee3b484` | `8a08064` |
| --- | --- | --- |
| audits of drippers that passed with a bundle | 9 of 615 | 0 of 671 |
| drippers that some holder took for sound at the end | 2 of 10 | 0 |
| audits of honest peers that failed | 0 of 648 | 0 of 683 |
| MB that drippers pulled | 471 | 425 |
| `TestSmallBundlesDoNotHideADripper` fails | 16 of 16 | 0 of 96 |

**The saving at 1 GB a peer is not measured.** Without the drippers' packets the run would have sent about 0.85 Mbit/s. It kept no log of audits, so this cause is inferred for it.
Small runs cannot show the saving, since a dripper has most of its share before the first audit ends. The two above reported 728 and 63 kbit/s, but only because
the second's traffic began 41 s later, after that copying. The simulation, with `-blocks 1536 -busy -small 60 -deaths 0` on seeds 11 to 13, showed no more than noise:
drippers pulled 1.05, 1.00 and 2.48 shares before, and 0.64, 1.07 and 2.00 after.

In that run a pull also brought much code that the puller had. [pull-bytes.md](pull-bytes.md) has the cure.

## Tight disks

They have [a page of their own](tight-disks.md).

## The dripper that still pulled

`TestSmallBundlesDoNotHideADripper` failed in 3 runs of 50 on one day, and more rarely on others. A log of every audit, poll and sync showed three causes. The test is unchanged: it allows 75 s from the dripper's joining to its last pull.

| each on top of the last | the cause | failures | latest last pull |
| --- | --- | --- | --- |
| before | | 1 of 240 with the log, 1 of 170 without | |
| further bundles are distinct, and from every shard | they were drawn with repeats from the first one's shard. A shard with one small bundle always passed, and 2 of 9,600 audits did | 3 of 200 | over 75 s |
| a nudge tells of a doubt | the dripper learnt of it at its next ping, up to 10 s later, and went from holder to holder meanwhile | 1 of 320 | over 75 s |
| a line is never taken to be faster than its download limit | a burst passed the cap, so a peer at 100 KB/s ran several audits at once and **failed honest holders**, 16 times in 120 runs. It then took their shards for short of copies, pulled three at once, and stored its first batch late | 0 of 240, and no such failure | 66 s |

I took the first cause for the whole, since the test is named after it. Only the spread of the last pull showed that the limit was being reached in ordinary runs.
One other run of the 320 failed before the dripper joined: one of its 8 honest peers had taken no copy in 2 minutes. That was not traced.
