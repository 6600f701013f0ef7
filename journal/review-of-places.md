# A review of filling places outside the share

A tester (a model) read [the change](places-outside-the-share.md), and ran it beside the code before it, as separate processes on four shared cores.
The network had two shards of 55 MB together, and one of 17 MB. Runs were few, and none had more than 12 peers.

## Found: an alarm ties a recruit to a slow holder

Five hosts have 55 MB. Four have no limit. The fifth sends at 1 Mbit/s, serves only true items, and calls the loss grave every 10 s. A newcomer joins.
Only the fifth runs a patched program, which adds those nudges.

| the other peers run | seconds until the newcomer has all |
| --- | --- |
| the change | 140, 190, 280, over 320; 160 with the liar at 400 kbit/s |
| the change, and the fifth sends no alarm | 40, 50, 50 |
| the code before it | 10, 10, 20, 20, 30 |
| the change, without the rule that a recruit obeys | 10, 50 |
| the change, without the line below | 60, 60 |

`compareSources` puts a source for which `isRescue` holds before a faster one. Since `obeys`, that holds for the sender of an alarm alone, however many hosts have the shard.
So each turn goes to the slow holder again, and the newcomer's other shard gets nothing meanwhile. One run passed the 5 minutes in which copies should come back. Nothing was lost, and the shard had five copies throughout.
Why the other shard waited, and why most runs broke free, was not traced. `TestAnAlarmDoesNotTieARecruitToTheSlowestHolder` is expected to fail.

An honest slow holder that cannot reach the other four should raise the same alarm. That took 80, 100 and 110 s, against 40, 60 and 190 s before the change, so it showed no difference.

## What held

| trial | with the change | before it |
| --- | --- | --- |
| a last holder returns while four busy recruits, at 8 Mbit/s, fill other places: time to five copies, of which their lines need 17 s | 62 s | 61 s |
| the same, and the recruits are killed and restarted as it returns | 54 s | 55 s |
| a last holder at 600 kbit/s, beside shards of three copies: blocks of 450 that three busy recruits have of those after 230 s | 417 to 450 | 410 to 429 |
| a liar sends ten alarms a second, and overclaims anew in each summary: a busy holder's processor seconds in 30 s | 0.1 to 0.6 | 0.1 to 0.8 |
| last copies in a backfill's first seconds: time to five | 10 s; two more runs made no last copy | not run |

No peer passed 60 MB, or its upload or download limit over 15 s. A gateway read blocks in the first four trials, and each block's first hash was compared with the node's: none was wrong.
Beside the slow last holder it refused 1 of 292 reads, against 3 of 281.

## The tests that the change edits

Eight mutations each failed a test: the lane shut, open in a backfill, open in a partition, or with no window; no share for the other lanes; mirrors that ignore a backfill; late hosts not counted; and rescues that pass the breaker.

- The two liars' simulation asks for five copies on eight seeds, where it asked for three on four.
- Four cases of `TestWhichShardIsDownToItsLastCopies` went with the count of stalling hosts. So a last copy beside two stalling liars is no longer grave, and relies on the lane.
- `roomless` excuses a little more than the line that it replaces: two to four copies as well as one, and any count of pages and tiles, of which that workload has none. Lost blocks and locators still fail. This was read, and not run.
- The collapse's rig is as before unless `REST_S` is set.

## Not tried

- A last copy beside two stalling liars, while another scarce shard holds the recruit's window for turns of 30 s.
- A liar that draws out its listings: each counts as progress, for up to 30 s of each kind.
- A source that sends nothing keeps an untried source's speed, and may be chosen before measured ones for each new shard.
- A partition, a growing chain, and peers with many shards.
