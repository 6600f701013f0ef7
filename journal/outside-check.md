# Checking the promises from outside

The lab is built from the product's packages, so a wrong belief in them can be in the lab too. Its power loss, for one, is a
model of what fsync does. `blackbox/` was written from the docs and `--help` alone, without reading the product or the lab.

## Choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| power loss | each peer has an ext4 image, which is shut down without flushing its journal, and mounted again | SIGKILL alone keeps the page cache, so it tests no fsync |
| hosts | one private network namespace, a loopback address and a user ID for each host, and routing rules that match the user | a namespace for each host, on a switch, was built first. Dishonest peers listen only on loopback, so they would not start. Runs on separate machines have forgers for that reason |
| liars on separate machines | ordinary peers whose stored items the checker changes, with correct checksums | the program's own liars refuse any address but loopback. Forgers owe nothing to the lab, but only send wrong bytes |
| partitions | a route to a device where packets vanish | a blackhole route gives the sender an error, which a real partition does not |
| counting copies | a client that can reach one peer must verify the block | `tracewell status` is the product's own opinion |
| hiding a loss | the bridge never returns from the blackout | a running bridge publishes lost blocks again |
| the reference | the archive is asked at the end of the run | asked at once, it would agree with an answer about a block that is later reorganised |
| starting together | host 0 publishes each phase's time | a start time fixed beforehand needs a guess at how long the load takes |

## Runs

All were on one machine of 32 cores that other work kept at a load average of 19 to 350, so the waits say little.

| commit | mode, seed | answers equal to the archive's | stored, refused | blocks kept | all copies back | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| d4b8723 | short with 12 peers, 995821817 | 1,052 of 1,052 | 0 of 793 | 149 of 149 | 9 s | 40 MB |
| 853ed06 | full, 373110358 | 15,393 of 15,393 | 0 of 10,869 | 610 of 610 | 42 s | **76 MB** |
| 516076c | half, 328866870 | 11,901 of 11,901 | 0 of 8,353 | 382 of 382 | 21 s | **82 MB** |
| b225b70 | full, 644943626 | 15,159 of 15,159 | 0 of 10,689 | 611 of 611 | 26 s | **61 MB** |
| b225b70 | `host` in 15 namespaces, no liars, 4242 | 1,168 of 1,168 | 0 of 887 | 145 of 145 | 7 s | 41 MB |
| 35d23e0 | short, held to 2 cores, 984663930 | 1,128 of 1,128 | 0 of 823 | 119 of 119 | 43 s | 41 MB |
| 06a3248 | half, 866663602 | 13,342 of 13,342 | 0 of 9,343 | 388 of 388 | 12 s | 54 MB |
| b6e8631 | full, 955851215 | 15,709 of 15,709 | 0 of 10,271 | 584 of 584 | 8 s | 47 MB |
| b6e8631 | half, 725326361 | 13,528 of 13,528 | 0 of 7,213 | 359 of 359 | 8 s | 46 MB |

Refusals are counted outside partitions. `surface` passed its 264 probes at 146ed9d. On 2 cores both parts took 248 s together.
Runs on separate machines [came later](#the-last-runs).

The last two rows are `blackbox/run -mode full` and `-mode half` on a clean copy of b6e8631. They ran side by side, once each,
on seeds that the checker drew, at a load of 19 to 139. All twelve verdicts of `faults` passed in both, and so did `surface`.

| at b6e8631 | `full` | `half` |
| --- | --- | --- |
| faults, besides the blackout | 38 | 23 |
| new blocks timed; the slowest; the slowest less outages | 36; 20.2 s; 5.5 s | 31; 18.3 s; 8.6 s |
| clients alone with a liar that banned it for good | 4 of 4 | 8 of 8 |
| bans looked at; of honest peers | 21; 0 | 46; 0 |
| fullest folder, of its capacity | 98% | 97% |
| probes in `faults` | 135 | 131 |
| `surface`: seed; probes | 759731239; 264 | 123496933; 264 |

## What it found

| fault | state |
| --- | --- |
| The gateway looked for block 0 for 8 s, and called it `unavailable`. So `eth_getLogs` from `earliest` could never succeed | fixed in 6b485ec |
| A port of 99999 gave exit code 1, not 2 | fixed in 6b485ec |
| Honest peers passed 60 MB resident in three of the first four longer runs. At b225b70 most peaks fell in or just after a partition | fixed in a754566: 47 MB in one run, and 47 and 46 MB in the two at b6e8631. See [review.md](review.md) |
| Since 4ecc049, one trace with a root file of a forked history banned all 8 honest holders under the right root file too. The first probe for it passed on the faulty code, since other peers were left to ask; the present one fails there | fixed in e511e43 |
| A peer with `--download-limit '4 Mbps'` received 4.29 Mbit/s (measured by hand) | fixed in 189df61: 4.01 |
| The docs said that a pin which contradicts an evidence file is always noticed. A file about a block after the pin may share no node with it, and is accepted on its signatures | docs corrected |

Two refusals in the first full run took 10.8 and 11.3 s. The checker's own requests had queued at a restarting archive, and then
went out all at once, on a machine at load 200. It now gives those requests up, and no refusal was late in the runs above that
followed. That does not show that a gateway with no CPU to spare keeps to 8 s.

Three probes first expected more than the docs promise, and were corrected: damaged evidence is a refusal, not exit code 1; a
bridge waits for a source that is behind its pin, even of another chain; and the evidence case above. One `half` run broke off
when the checker could not unmount a disk, and was run again on the same seed.

## What it cannot see

- Replies are encrypted, so it cannot tell that *every* lie is detected. It sees that no wrong answer comes, and that a client
  alone with a liar refuses, bans it, and sends it nothing after a restart.
- It reads bans by looking for addresses in the state folder, and does not see the bans of peers and bridges.
- It makes no unreadable sector and no hot item, and no run outlasts a shunned address. Only the product's own tests hold those promises.
- It counts copies of bundles. Locators are tried only through the whole network, one for each block.
- Every peer here is a near neighbour of every other, on links with no delay, so no client is introduced. Routing at scale is the lab's to test.
- Its peers hold a few hundred blocks. Memory at real weight is in [first-release-at-scale.md](first-release-at-scale.md#churn-at-real-weight).
- Its judge is shown to fail on doctored records, and `disks` on an emptied journal, but no fault was planted in the product for it.

## A probe that was wrong

One short run (`surface -seed 43957144`) failed the probe that traces with a root file of a forked history. It wanted `invalid_proof`, and got
`conflicting_checkpoints`. The likely cause is a `junk` peer that answered with a later block, whose signed checkpoint proves the fork; that refusal is
then the required one. The probe now takes either reason. A reader who had not made the change agreed, and noted that it no longer fails a client
that always gives the second.

The next runs of the same probe, six side by side, found two faults in the product.

- A batch tries an `unavailable` block twice. By the second try its holders were banned, so the refusal said `unavailable`, and pointed at the network.
  It now says `invalid_proof` when half of the nearest peers are banned. My first guess, that a fetch alongside had caught the liars, was not the cause.
- A range that ran past the end of the chain printed nothing for a minute. Its fetches raced for slots, so the first block could wait behind
  nearly two hundred that do not exist. Slots now go in order.

After both fixes, at `f82e6f6`, `surface` passed on six seeds. `full` (seed 40769926) and `half` (684939745) passed every verdict: 30,300 answers equal
to the archive's, none of 20,666 stored requests refused outside partitions, and peaks of 47 and 44 MB.

## After repair learned to wait

Repair now waits out short silences and yields the processor, and the backfill, the state tree's hashes and a client's first table
all changed. The check gained a mode in which faults strike during a backfill of 2,000 blocks, forgers, and probes of `tracewell receipts`
and of a client whose bootstrap peer is gone. These are all the runs of `faults` and `rehearse` on the way, at a load of 30 to 110.

| commit | mode, seed | answers equal to the archive's | stored, refused | blocks kept | all copies back | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 9340604 | full, 719073153 | 15,558 of 15,558 | 0 of 9,965 | 584 of 584 | 225 s | 45 MB |
| 9340604 | half, 751250408 | 14,429 of 14,429 | 0 of 8,291 | 375 of 375 | 67 s | 43 MB |
| 9340604 | short on 2 cores, 231096987 | 1,194 of 1,194 | 0 of 869 | 150 of 150 | 296 s | 42 MB |
| 9340604 | short in 15 namespaces, 834612058: **failed** | 1,103 of 1,103 | 0 of 808 | 138 of 138 | not shown | 38 MB |
| 9340604 | short in 15 namespaces, 174809416: **failed** | 1,158 of 1,158 | 0 of 913 | 115 of 115 | 46 s | 40 MB |
| 8f4bd3e | full in 21 namespaces, 781292010 | 16,454 of 16,454 | 0 of 12,409 | 622 of 622 | 212 s | 48 MB |
| 9a45afd | backfill, 200797394: **failed** | 8,182 of 8,182 | 0 of 6,855 | 2,150 of 2,150 | **over 300 s** | 49 MB |
| 2197d20 | short on 2 cores, 729837370 | 1,160 of 1,160 | 0 of 847 | 149 of 149 | 207 s | 45 MB |
| 2197d20 | full, 455126053 | 17,065 of 17,065 | 0 of 11,923 | 592 of 592 | 127 s | 45 MB |
| 7e4668d | short on 2 cores, 613926706 | 1,227 of 1,227 | 0 of 936 | 155 of 155 | 129 s | 44 MB |
| 91aaba7 | backfill, 673035488 | 8,428 of 8,428 | 0 of 7,245 | 2,143 of 2,143 | 256 s | 48 MB |

`surface` passed at 9340604 (seeds 33773149 and 300811346) and 94522fe (871895670). It failed one probe each at 9340604 (869767881),
9a45afd (991547315) and 2197d20 (915098088), as told below.

| fault in the product | state |
| --- | --- |
| On a busy machine copies came back after up to 296 s, where it had taken 8 to 43. In the backfill run 481 blocks had not shown 8 after 5 minutes. Repair's own deadline was 6 | sped up in 2197d20, 7e4668d and 050a169 |
| A trace through one bootstrap peer often ended before the client had heard of any other, so the next was refused if that peer was down: seed 915098088, and 11 of 40 further tries | fixed in 94522fe: 0 of 40 |

The checker had faults of its own.

- It dated a copy at the end of a pass over all blocks, and with 2,000 blocks a pass took up to 3 minutes. So the times above are upper
  bounds, but for the last row, and the failed backfill run may have met the limit. It now dates each copy when it is proved, and asks
  about more blocks at once past 575. The limit and the proof are the same.
- The first forger took a frame's first checksum to cover the whole head, as the docs said. It changed nothing, so no liar was caught, and
  its true copies were not counted. The second did not expect the empty locator of a block's own hash. Those are the failed runs in namespaces.
- The first probe without a bootstrap peer edited the root file, but remembered peers belong to one root file, as the docs say. It failed on
  seeds 869767881 and 991547315. The present one pauses the peer.

## The last runs

These are on clean copies, once each, with new seeds. The 21 machines were virtual, with one core each (AMD EPYC), and 6 of their 20 peers
forged. The other runs shared 16 threads of one machine. **At 017e511 the check is not clean.**

| commit | mode, seed | answers equal to the archive's | stored, refused | blocks kept | all copies back | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| e77c528 | full on 21 machines, 379207871 | 15,902 of 15,902 | 0 of 10,407 | 614 of 614 | 65 s | 50 MB |
| 017e511 | full on 21 machines, 142391981 | 14,909 of 14,909 | 0 of 10,289 | 605 of 605 | 105 s | 51 MB |
| 017e511 | full, 198652576: **failed** | 16,916 of 16,916 | 0 of 12,167 | 630 of 630 | **37 blocks at 7 after 300 s** | 45 MB |
| 017e511 | half, 235369927: **failed** | 12,337 of 12,337 | 0 of 9,367 | 377 of 377 | **72 blocks at 7 after 300 s** | 47 MB |
| 017e511 | backfill, 555809072 | 7,938 of 7,938 | 0 of 6,920 | 2,101 of 2,101 | 84 s | 47 MB |

Every other verdict passed. `surface` passed its 271 probes on seed 269590002, and **failed** one on 822253066.

- **Repair can stop at 7 copies.** In both failed runs a `misroute` peer had been replaced, with an empty disk and a new key, under a minute before the
  blackout. It then showed many shards whole. Of the 16 shards that stayed short it showed the first block or nothing, and for over 3 minutes
  no other peer showed an eighth copy, though the machine was mostly idle. The cause is not known. A guess is that the peer keeps a place that it
  does not fill. The first guess, that the checker's client got lost among invented contacts, did not hold up: alone with such a peer, a client read 32 of 32 blocks in 0.1 s.
- **A root file of a forked history can be refused as `unavailable`.** That points at the network, where the root file is wrong. No trace is printed.
  On another devnet of that seed, 28 of 35 tries gave only that reason. At 9340604, on a third, all 10 tries gave `conflicting_checkpoints`. Peers' keys
  differ between devnets, so that suggests a regression and does not prove one.

The second was traced afterwards. A staller had offered the block, and its offer hid that all the other holders were banned. Since `4a0e5cb` the
bans are looked at first, and the same script gave `invalid_proof` or `conflicting_checkpoints` in 10 of 10 tries.

The first was very likely in the client after all, and not in repair. Sixteen shards are one slice of a table, and no other peer took the eighth place because the
replaced peer held it and passed its audits. A misrouter names its accomplices, among them its own former key at its own address. A search asked each address
once, under the first identity that it met, and went on repeating that identity when another key answered. So **any false name for a holder's address hid that holder**,
and a last copy could have been refused. A unit test shows that on the old code; the records of the failed runs were not traced to it. Since `e452eb3` the search asks again and names no key.

At `e452eb3`, side by side on one machine, every verdict passed, and so did `surface` on all four seeds. The run on 21 machines was not repeated after these two fixes.

| mode, seed | answers equal to the archive's | stored, refused | blocks kept | all copies back | peak memory |
| --- | --- | --- | --- | --- | --- |
| full, 198652576, which had failed | 16,850 | 0 of 12,135 | 630 | 75 s | 46 MB |
| half, 235369927, which had failed | 12,360 | 0 of 9,396 | 379 | 154 s | 43 MB |
| full, 326696955 | 16,886 | 0 of 12,143 | 591 | 80 s | 49 MB |
| half, 461332126 | 12,328 | 0 of 8,440 | 336 | 103 s | 44 MB |

## After the journal's laps

The store's journal, the bridge, the pace of repair and a crowded client's fetch all changed. These are all the runs at `d0b3b39`, once each, on new seeds.
They ran side by side on 9 threads of a machine at a load of about 55. Every verdict passed, and so did `surface` on the first two seeds.

| mode, seed | answers equal to the archive's | stored, refused | blocks kept | all copies back | peak memory |
| --- | --- | --- | --- | --- | --- |
| full, 985751057 | 14,879 | 0 of 10,026 | 589 | 83 s | 46 MB |
| half, 63182379 | 12,015 | 0 of 8,836 | 359 | 78 s | 43 MB |
| short in 15 namespaces, 522048244 | 1,052 | 0 of 746 | 139 | 60 s | 43 MB |

`surface` then gained two probes, and passed its 284 on seed 869407336. A new client must find the one live entry in a bootstrap list of 16, since it now asks
only three at a time. And each honest peer must empty its journal once blocks stop coming. That probe allows two minutes, since repair may still write.

In one look during the faults, 3 of 42 journals had reached 16 MB. So few power losses in `faults` fall in a reused lap; [`disks`](#laps-and-tight-disks) now aims at one.
The check also sees nothing of doubts, reserves, a slow host at the end of a load, or a client past its machine's capacity.

## A liar with nothing to lie about

`liars` failed with "0 of 0" in two runs: seed 303, whose record is lost, and a short one on seed 85981794 in CI at `96cc2d0`. That was the check's fault. It asked a `junk` peer only for
blocks whose shards had a file in its folder, and the mode's one such peer had none. A bridge stops using a liar at its first failed spot check, so
it may never get a bundle. In a short run of the first seed it is also replaced in the last round, and in the second rolled back. Peers' keys decide it too: seed 303 passed when run again.

To force the case, a copy of the checker emptied the junk peer's disk in the blackout. These runs are all short, on seed 303, and passed every other verdict.

| the checker | clients that banned the liar |
| --- | --- |
| as it was | **0 of 0** |
| asks for blocks that the peer lacks | 2 of 4. The first two were told "not here", as a junk peer with nothing tells no lie |
| gives the peer back its disk from before the faults | **0 of 0**: that had no bundle either |
| gives it the folder of an honest peer that is gone, under a new key (chosen) | 4 of 4 |

The verdict kept all its conditions, and gained one: every junk peer must be caught, where one liar was enough. The faults and their draws are the same.
The folder comes only after the copies have been counted, since [a spoilt batch could mend a loss](review.md#a-fourth-reading). The peer may still be empty during the faults, when the load then meets few lies; `surface` has four such peers.

## Laps and tight disks

More load in `faults` would have put power losses in reused laps, but repair would have hidden what one peer lost. So `disks` has five peers, reads their journals
to time each blackout, and then runs each peer alone. With one peer's journal emptied after each blackout (seed 334932689), it failed for that peer all five times, and for no other.
It samples three locators a block, and does not see a dropped shard come back.

`-mode tight` gives each peer 90 MB, a figure fixed before its first run. It fails unless items filled 80% of at least a quarter of the honest peers' folders.

These are all the other runs, at a load of 30 to 150. Every verdict of `faults` passed.

| commit | mode, seed | answers equal to the archive's | stored, refused | blocks kept | all copies back | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 96cc2d0 | short, 303, with the old checker | 1,071 | 0 of 777 | 110 | 46 s | 37 MB |
| 96cc2d0 | tight, 720343769 | 13,624 | 0 of 9,423 | 611 | 72 s | 44 MB |
| e61eff6 | full, 843968453 | 16,698 | 0 of 11,814 | 589 | 74 s | 44 MB |
| e61eff6 | backfill, 257507854 | 8,168 | 0 of 6,655 | 2,131 | 116 s | 44 MB |
| 2004415 | short, 85981794, which had failed | 1,207 | 0 of 918 | 150 | 48 s | 39 MB |
| a925272 | full, 843355865 | 13,753 | 0 of 9,170 | 572 | 99 s | 45 MB |
| a925272 | backfill, 565755195 | 7,766 | 0 of 6,708 | 2,100 | 177 s | 47 MB |
| a925272 | short in 15 namespaces, 272348068 | 1,204 | 0 of 924 | 151 | 49 s | 39 MB |
| 67c4c92 | tight, 264716109 | 12,980 | 0 of 7,652 | 597 | 69 s | 44 MB |

| commit | `disks`, seed | power losses; in a reused lap | reads of signed items, none missing |
| --- | --- | --- | --- |
| 96cc2d0 | 882523267 | 25; 19 | 35,588 |
| a925272 | 675846292 | 25; 19 | 33,888 |
| a925272 | 963654031 | 25; 20 | 35,255 |
| 67c4c92 | 800313053 | 25; 20 | 33,752 |

Its first three runs (286899386, 792437795, 632027308) **broke off**: the checker waited for new peers to serve before any bridge had given them the chain's history.

`surface` passed on seeds 174861966 and 344357045 (`e61eff6`), 127692433 (`2004415`), 924366656 and 940131198 (`a925272`), and 937464426 (`67c4c92`). It **failed** one probe in each of two runs.

- Seed 275950351 at `96cc2d0`: a peer limited to 100 kbit/s sent 166 over two seconds. Its steady rate is exact, but 39 KB may go at once at any limit, where the docs said
  a quarter of a second's worth. The docs were corrected, and the probe allows 40 KB.
- Seed 85981794 at `2004415`: the gateway refused an unknown hash after 7.5 s as `invalid_proof`, since three peers had lied, and not as `not_found`.
  It did not recur in 1,240 tries on 18 other devnets, some with more liars, paused peers or a starved gateway. Of 3,068 mistyped hashes in `faults`, one got that reason too.
  A unit test then gave the same refusal (`fetch.TestOneLiarAmongTheSilentIsNoInvalidProof`): with half of the nearest peers silent or invented the client cannot say `not_found`,
  and one lie named the reason. It now says `unavailable`. That this was the run's cause is inferred from the message. The probe wants `not_found`, and [two causes were found and fixed later](unknown-hashes.md).

The probe of quiet journals wanted them empty, and never failed. The docs now say that one of up to 1 MiB may stay, so it allows that much.

## A dead network and old bans

The whole check ran at `086420e`, where one probe **failed**, and again at `901e1f0`, which has the fix. These are all the runs, once each, on new seeds.
A model that had read neither the product nor the lab ran them. The 21 machines were virtual, with one core each (AMD EPYC) and an MTU of 1,500, and 6 of their
20 peers forged. The other four modes ran side by side on 20 threads of one machine, at a load of 8 to 114.

Every verdict of `faults` passed. Every answer equalled the archive's, and no honest peer was banned.

| commit | mode, seed | answers | stored, refused | blocks kept | all copies back | slowest new block | liars banned | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 086420e | full on 21 machines, 135171049 | 15,270 | 0 of 10,985 | 609 | 69 s | 22.7 s | 24 of 24 | 45 MB |
| 086420e | full, 475151107 | 16,536 | 0 of 11,572 | 626 | 79 s | 20.2 s | 4 of 4 | 47 MB |
| 086420e | half, 35931054 | 12,520 | 0 of 8,578 | 375 | 54 s | 24.3 s | 8 of 8 | 41 MB |
| 086420e | backfill, 471758260 | 7,955 | 0 of 6,815 | 2,132 | 104 s | 18.1 s | 4 of 4 | 45 MB |
| 086420e | tight, 751475836 | 11,792 | 0 of 9,409 | 617 | 77 s | 11.4 s | 4 of 4 | 43 MB |
| 901e1f0 | full on 21 machines, 298756652 | 16,123 | 0 of 11,489 | 621 | 107 s | 16.7 s | 24 of 24 | 44 MB |
| 901e1f0 | full, 460823950 | 15,731 | 0 of 10,033 | 582 | 93 s | 18.0 s | 4 of 4 | 45 MB |
| 901e1f0 | half, 380102509 | 14,177 | 0 of 8,910 | 360 | 62 s | 20.3 s | 8 of 8 | 43 MB |
| 901e1f0 | backfill, 130257351 | 8,021 | 0 of 6,702 | 2,130 | 81 s | 15.1 s | 4 of 4 | 48 MB |
| 901e1f0 | tight, 847894952 | 12,893 | 0 of 9,463 | 626 | 56 s | 16.5 s | 4 of 4 | 46 MB |

Refusals are counted outside partitions, and a new block's wait includes outages. "Liars banned" counts clients that were alone with one.
`surface` had 327 probes. Each run of `disks` had 25 power losses, and passed its 96 probes. At `901e1f0` the five runs compared 66,945 answers.

| commit, mode | `surface`, seed | `disks`, seed | losses in a reused lap | reads of signed items, none missing |
| --- | --- | --- | --- | --- |
| 086420e, full | 25507918 | 772457778 | 20 | 31,545 |
| 086420e, half | 167092742 | 52927952 | 21 | 35,829 |
| 086420e, backfill | 199216807 | 910720646 | 19 | 32,474 |
| 086420e, tight | 474318153: **failed** one probe | 511057440 | 21 | 34,658 |
| 901e1f0, full | 821130884 | 199885801 | 21 | 30,568 |
| 901e1f0, half | 704574789 | 742169629 | 21 | 37,670 |
| 901e1f0, backfill | 448313247 | 964339295 | 21 | 33,063 |
| 901e1f0, tight | 286989356 | 194438758 | 21 | 34,653 |

### The failure

With every peer dead, a range must stop after 6 `unavailable` blocks. Blocks 2 and 4 were refused as `invalid_proof`, which points at the root file, and the
range took 12 s, which fits trying all 40 blocks. Nothing unverified was printed. The client had banned half of those blocks' nearest peers earlier, and its bans
outranked the silence. Since `901e1f0` it says `unavailable` when nobody answers. The probe was not changed.

`surface` then passed on seed 474318153. That shows little, since a seed does not fix the peers' keys. So the case was also forced, on a devnet with `junk=0.5`:
trace all 40 blocks, stop the devnet, and ask for the range again.

| commit | with the state folder that holds the bans | with a new one |
| --- | --- | --- |
| 086420e | 29 `invalid_proof` and 11 `unavailable` | stops after 6 `unavailable` |
| 901e1f0 | stops after 6 `unavailable` | stops after 6 `unavailable` |

## What looping the short mode found

The product changed again after `901e1f0`, and the check did not. Running `-mode short` over and over during that work found three faults, all in the product.
Those runs are not in the tables here.

| seed | fault | fixed in |
| --- | --- | --- |
| 689699127 | After `e54ccae`, a request over 5 MiB could get a reset in place of 413. The gateway closed the connection with the body unread | `de41591` |
| 466992297, 372386537 | After `7b1b6e0`, a refusal came 1 s late. A new client that had run out of time [still waited for its table](unknown-hashes.md) | `42e28cf` |
| 938622786 | A peer that was killed, and restarted with a smaller capacity, would not start. Its journal's replay was refused for lack of room | `bde21ed` |

## The final code

The whole check ran at `f6ae444`, and **every verdict passed**. These are all the runs, once each, on new seeds. A model that wrote none of the product or the check ran them.
The 21 machines were virtual, with one core each and an MTU of 1,500, and 6 of their 20 peers forged. The other four modes ran side by side on one machine
of 32 threads (AMD EPYC), at a load of 5 to 148.

| mode, seed | answers, all equal to the archive's | stored, refused | blocks kept | all copies back | slowest new block; less outages | liars banned | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| full on 21 machines, 473167040 | 14,565 | 0 of 10,380 | 601 | 66 s | 15.2 s; 7.6 s | [23 of 24](#the-client-that-banned-nobody) | 41.0 MB |
| full, 276499624 | 15,010 | 0 of 10,059 | 615 | 78 s | 22.4 s; 6.9 s | 4 of 4 | 42.8 MB |
| half, 152731093 | 11,456 | 0 of 8,882 | 349 | 53 s | 21.2 s; 5.9 s | 8 of 8 | 39.7 MB |
| backfill, 900072195 | 7,749 | 0 of 6,793 | 2,108 | 120 s | 13.8 s; 2.5 s | 4 of 4 | 44.7 MB |
| tight, 785342816 | 13,310 | 0 of 8,990 | 607 | 73 s | 17.4 s; 3.4 s | 4 of 4 | 43.6 MB |

Refusals are counted outside partitions. "Liars banned" counts clients that were alone with one.
Each run of `surface` passed its 327 probes. Each run of `disks` had 25 power losses, and passed its 96 probes.

| mode | `surface`, seed | `disks`, seed | losses in a reused lap | reads of signed items, none missing |
| --- | --- | --- | --- | --- |
| full | 744059902 | 689699716 | 18 | 31,051 |
| half | 359639612 | 544474517 | 20 | 33,345 |
| backfill | 743949494 | 831631387 | 20 | 39,164 |
| tight | 703395845 | 767082818 | 19 | 37,687 |

### The client that banned nobody

On the 21 machines, one client that was alone with a forger was refused block 96 as `unavailable`: "no peer has it". It printed no trace, and banned nobody.
The judge allows that, since a denial is no lie. The three other clients of that forger banned it.

The check had damaged that peer's disk under a minute before, and the peer had logged damaged items. The forger lists a block by its frame's head, even if the body is damaged,
and a peer does not serve such an item. That is the likely cause. It is inferred, since the disk was not kept.

### The promises, and what the records show

Each of the README's four promises has its rows in [guarantees.md](../docs/guarantees.md#the-four-promises). The figures are of all the runs at `f6ae444`.

| promise | row | in the records | not shown |
| --- | --- | --- | --- |
| A trace is the archive's, or an explicit refusal | 1 | 62,090 answers, all equal. Every refusal was well formed and in time | that the archive is right. It is the same program, and only `oracle/` compares that with geth |
| Stored means 5 durable writes | 2a | each item of 4,280 blocks had at least 5 valid signatures. After 100 power losses, signers served all of 141,247 reads | receipts are read at the end, not when a block is first counted. `disks` tries that moment once, with four hosts that can write |
| Stored stays retrievable | 2b | all 4,280 were traced after the blackout, with no bridge. None of 45,104 requests was refused outside partitions | a last copy, least of all in a large network. Every item kept at least 2 honest signers, and a client alone with one peer is pointed at it |
| Traceable within 30 minutes | 3a | 157 blocks timed; the slowest took 22.4 s | blocks between those samples, and long outages |
| No wrong answer under partition | 3b | 16,277 of the answers came during one. Of 15,989 requests for stored blocks then, 357 were refused | partitions of over 17 s, or one-way ones |
| Every invalid proof is detected, and its sender dropped | 4a | all 44 clients alone with a liar refused. 43 said `invalid_proof`, banned it, and sent it nothing after a restart | *every* response. It sees outcomes, not single replies, so a lie that was dropped with no ban could pass for a denial |
| Honest peers are not banned | 4b | 231 bans, all of liars | the bans of peers and bridges |

The rows are narrower than the README in two places. 2b needs the last holder to be among the 88 nearest hosts, or to have handed its copy on, and a locator too
for a hash. 4a covers the bytes that a client reads.

### What it does not see

[The earlier list](#what-it-cannot-see) still holds. Besides:

- **It says nothing of speed or size.** It has at most 22 peers and about 2,100 blocks, links with no added delay or loss, and a few minutes of faults. The p99 on `wan`,
  a hot transaction, an auditor, upkeep traffic and repair at 1 GB a peer are measured only by the lab.
- **It has no probe for most of what changed after `901e1f0`**: the rescue of a last copy from a slow holder, fetches that share a full line, and the gateway's limits on
  long bodies and connections. Its memory figure is of honest peers, not of gateways or bridges.
- In `faults` it takes any of four reasons for a refusal, and does not ask whether that was the best. Here 87 requests for stored blocks got `not_found` during
  partitions. Apart from clients alone with a liar, 14 refusals said `invalid_proof` under a sound root file: ten for blocks not yet counted as stored, and four for stored ones during a partition.
  The docs allow that where liars are all that offer a block, which the record cannot confirm.
- Liars on separate machines only send wrong bytes. None stalls, denies or misroutes, and nowhere do they grind keys. The attesters are honest, but for one probe's forked root file.
- Power loss is an ext4 shutdown on a virtual disk. No drive tears a sector or lies about a flush.
- It drives the command line and the gateway, not the Go API or a browser, and only on Linux over IPv4. Rows of guarantees.md with no name in italics rest on the product's own tests.
- A fault that needs a certain draw of keys or timing can pass many runs. [The one at `086420e`](#the-failure) showed in one run of four.

## After the rebuild

Repair, the read path, the bridge, the transport, routing and the store were rebuilt, and mirrors were added. A model that wrote none of that ran
the check while fixes were still landing, so the commits differ. These are all the runs, once each, on one machine of 32 threads at a load of 19 to 365.
The waits therefore say little. Every answer equalled the archive's, and no honest peer was banned in `faults`.

| commit | mode, seed | answers | stored, refused | blocks kept | all copies back | slowest new block | peak memory | wall time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1d22bf0 | short, 803533456: **failed** [the idle probe](#changes-to-the-checker) | 1,111 | 0 of 784 | 129 | 50 s | 11.3 s | 45 MB | |
| 34bebaa | short, 309486192 | 870 | 0 of 735 | 114 | 44 s | 10.9 s | 42 MB | 145 s |
| 34bebaa | full, 447877638 | 11,706 | 0 of 8,870 | 606 | 65 s | 16.1 s | 46 MB | 399 s |
| dbd4fcf | half, 77909010 | 8,809 | 0 of 6,035 | 347 | 41 s | 18.3 s | 44 MB | 300 s |
| dbd4fcf | tight, 850115793 | 8,343 | 0 of 5,911 | 605 | 70 s | 13.9 s | 45 MB | 309 s |
| 524e183 | backfill, 108376290: **failed** one probe | 6,901 | 0 of 5,707 | 2,175 | 204 s | 18.6 s | 46 MB | 455 s |
| cc49037 | short, 570816252 | 1,126 | 0 of 745 | 133 | 37 s | 8.9 s | 38 MB | 249 s with `surface` |
| 4c9370e | half, 253414853 | 13,074 | 0 of 8,282 | 390 | 37 s | 13.1 s | 53 MB | 247 s |
| acb3802 | backfill, 644922903: **failed** one refusal's time | 8,370 | 0 of 7,201 | 2,156 | 59 s | 12.6 s | 45 MB | 221 s |

| commit | part, seed | outcome |
| --- | --- | --- |
| 1d22bf0 | `surface`, 510202557 | **failed** 3 of 327: the forked root file, the batch, and a limit that had been lifted |
| 34bebaa | `surface`, 126534423 | **failed** 1 of 328: the forked root file |
| dbd4fcf | `surface`, 648911391 | **failed** 1: the batch |
| cc49037 | `surface`, 776614130 | **failed** 1: one live bootstrap peer |
| acb3802 | `surface`, 170931795 | passed its 328 probes |
| 3fbc681 | `surface`, 832920591 | passed |
| dbd4fcf | `disks`, 956762959 | 25 power losses, 19 in a reused lap; 28,075 reads of signed items, none missing; 485 s |
| 41052e0 | `upgrade` from b6ef0fa, 501981195 | 1,678 answers, none refused; 200 blocks traced with no bridge; receipts, bans, evidence and the chain's folder kept |
| 41052e0 | `restart` with three rounds, 611524337 | 2,162 requests, no `not_found`; 36 of the 767 in outages were `unavailable` |
| dbd4fcf | `restart`, 450746498 | 2,642 requests, no `not_found`; 30 of the 907 in outages were `unavailable` |
| 41052e0 | `rescue`, 478141296 | 128 scarce shards, 8 of them with one copy; all on 5 hosts within 26.6 s; none of 774 requests refused |
| b6ef0fa | `rescue`, 398179733 | **failed**, as it should: none of 64 scarce shards had gained its fifth copy after 2 minutes, and 56 still had one |
| cb8a77d | `rescue`, 326471528 | 128 scarce shards, 45 with one copy; all on 5 hosts within 14.7 s; none of 422 requests refused |
| cb8a77d | `upgrade` from b6ef0fa, 45416330 | 1,714 answers, none refused; all kept |
| 1d22bf0 | `lab run workloads/aimed/outgrown` | **failed**: 1 of 128 `unavailable`, and one more took 7.9 s; no `not_found` |
| 2dd77be | the same | 128 of 128 answered; p99 1.2 s |
| 1d22bf0 | `lab run workloads/crowd/deny-locator` | 40 of 40 answered, with 300 deniers round the key |
| 524e183 | `lab run workloads/crowd/stall-bundle` | 40 of 40 answered, with 300 stallers |
| 1d22bf0 | `e2e/run`, `packaging/test`, `devnet --once --blocks 100` | passed, in 111, 60 and 24 s |

### Findings

| finding | state |
| --- | --- |
| One trace with a forked root file banned the honest holders under the right root file too, as [once before](#what-it-found). Bans passed between root files unless the pins were seen to conflict, and pins of 21 and 41 blocks share no peak | fixed in 98b3287; the probe has passed since |
| In `outgrown`, two new clients whose bootstrap list had one live entry in 8 heard nothing for 7.5 and 10 s | not seen after 5109fa7, in one run. That this was the cause is inferred |
| With one live entry in 16, 2 of 40 new clients were refused after 10 s, on loopback with no liars. The release refused none of 40, and took up to 8.9 s. Silent entries are given up one at a time, every 1.6 s | fixed in 3fbc681: none of 80, and 0.3 s at most |
| With every peer dead, a batch of 100 was refused after 8.6 and 8.9 s, not within 8. By hand, at a load of 216, it took 7.6 to 7.9 s, and the release 7.6 to 7.8 | probably a starved process: it passed in the four other runs, two of them at a load under 40 |
| In the first `half` run, 33 of 280 mistyped hashes outside partitions got `unavailable` after the whole timeout, and not `not_found`. All fell in its last 40 s, when the load passed 300. In `full` it was 1 of 440, and in `tight` none of 262 | probably the machine: none of 427 in the second `half` run, at a lower load |
| In `backfill`, `tracewell receipts` did not list 2,175 blocks within the checker's minute, at a load of 365. On a small folder it takes the same CPU as the release's | probably the machine: it passed in the second `backfill` run |
| In that second run, `trace --timeout 1s` took 2.008 s to refuse, where 2 are allowed. The client could reach only a liar that it had banned. The machine was calm, and the seven like it were under 0.1 s over their timeouts | One second exactly suggests [the wait for a table](#what-looping-the-short-mode-found) again. That wait now [ends at the deadline](client-timing.md#two-late-refusals) |

In `tight`, 43 requests for stored blocks got `not_found` during a partition. All were for the newest blocks, 481 to 491, and came 9 s or more into it,
so those were very likely stored on the far side after the split.

### Changes to the checker

- `--json` has no limit on a trace's size any more. The probe wanted `too_large`. It now wants that of the readable tree, and the archive's 280 MB from `--json`.
- The idle probe took any high port of a host for its client. Peers now call from spare ports, and 9 of 14 hosts failed. It counts the gateway's own port now.
  For the same reason a client is cut off by its unbound socket, and no longer by its port.
- One `not_found` for a stored block outside a partition now fails `faults`. It used to count only toward the 0.1%.
- The three drills are new. Their first runs were stopped while they set up, since they waited for peers to serve before any bridge had run.
  Only `rescue` has been shown to fail on a faulty program. It cannot tell a mirror from a durable copy.

### A rescue that failed

The check was repeated at `df0ea40`, on machines of 8 cores and on seeds that it drew. `surface`, `faults` in the modes `short`, `full` and `half`, `disks`, `restart` and `upgrade` passed.
**`rescue` failed** on seed 470741898: 74 of 396 scarce shards were still on one or two hosts after 2 minutes. No answer was wrong or refused, and nothing was lost.

A copy of the drill that prints the holders, and stops after a minute, failed twice more on that seed. It showed three things.

| what it showed | state |
| --- | --- |
| In the network's first seconds, the bridge had put a large share of the blocks on about ten hosts, many of them far from the shards | fixed: [the bridge waits](placer.md#what-went-wrong) until its table stops growing |
| Those hosts held surplus that the owners lacked. The backfill gave the owners far more items, so they looked whole, and the surplus was left to a bridge that would never write it | fixed: surplus to which no bridge is adding does not wait. `TestAnItemThatOnlySurplusHasIsHandedOnDuringABackfill` fails on 8 of 8 seeds without that |
| Three owners had the old items and five lacked them, which was 7% of the shard. By counts that is 8 copies, so the five waited 3 minutes for the bridge | [since fixed](#with-warrants-and-dialers). Counts cannot tell an old gap from items in flight. Comparing only the blocks outside the range that is being written would |

With the fix, the same copy and seed gave 19 s, 61 s, and 40 of 195 shards late or unfinished when it stopped at 69 s. So the drill still failed about two times in three. In the lines that were read, no item stayed at one copy.
The earlier passes, of 15 and 27 s, were single runs.

## With warrants and dialers

Three drills are new: `distant`, `flood` and `signers`. The kernel here has no netem, so delay, loss and routers are in a line of the checker's own, behind a TUN device.
It takes a read as passed on if the reply leaves a peer before the client's ask has reached that peer.

These are all the runs at `97d5068`, five at a time on 16 threads, at a load of 36 to 101. Every verdict passed. The modes `short`, `half`, `backfill` and `tight` were not run.

| part, seed | answers equal to the archive's | result |
| --- | --- | --- |
| `faults -mode full`, 709519263 | 14,956 | 0 of 10,061 refused outside partitions; 616 blocks kept; 8 copies in 147 s; 47 MB |
| `rescue`, 470741898, 819620271, 930406743 | 505, 620, 345 | 5 copies in 20.0, 26.3 and 12.7 s |
| `restart`, 570735795 | 2,524 | 39 `unavailable`, all in the outages |
| `disks`, 497841231 | | 25 power losses; 44,894 signed items read |
| `upgrade` from `b6ef0fa`, 745715069 | 1,702 | 8 probes |
| `surface`, 239177130 | | 328 probes |
| `distant`, 277633134 | 2,444 | 30 `unavailable`, all in the outages |
| `flood`, 250813110 | 1,107 | 85 of 662 requests in the floods were `unavailable` |
| `signers`, 465564964 | 1,573 | 7 probes |

Before that, `dd690ed` passed `rescue` (470741898 in 16.6 s, 468879641 in 20.5 s), `restart` (279158548), `surface` (20797122) and `full` (431568258), and `469d3d3` passed `upgrade` (525195911).

**Two runs of `rescue` failed.** Held to 2 cores, `469d3d3` took 62 s on seed 514946209, and the drill 133 s, so CI leaves it out. The checker's own passes over the folders
are part of that time. Repair's author saw 2 of 128 shards take over 110 s at `90a83bb`, on seed 102.
At `764a7b5`, where repair also backs off from a source of junk, that seed took 24.5 s, and 674346147 took 13.1 s. No other part was run there.

### Writing the new drills

| drill, seed | what happened | then |
| --- | --- | --- |
| `distant` at `aebccdd`, 359288068: **failed** | After every peer had restarted, no read was passed on for 5 minutes. All 7,961 answers were right | **Open**, and not traced. It costs only time, and the docs promise nothing sooner, so the probe was dropped |
| `distant` at `dd690ed`, 695375702 | That build has no warrants. The first probe had not passed after 1,122 requests, when the run was stopped | as it should be |
| `flood`, 519809300: **failed** | Three greedy batches gave up, as the docs allow | the probe was wrong, and now wants a third of them left |
| the same again: **failed** | Two requests were refused 0.2 and 0.6 s after the flood | the docs let a client remember an overload for 1 s, and a queue last 0.4 s. The drill allows that now, and passed on 608036338 |
| `signers`, 948191180: **failed** | It wanted nothing stored, but the least capacity holds about 2 MB | it now counts each stored item's hosts, and passed on that seed. With 40 blocks the small peers could take all, so it has 400; that passed on 847815124 |
| `signers` at `c1140fe`, 518579105 | The bridge counted liars | as it should be. The hidden peers did not count there either, so the drill **does not show what dialers add** |

No drill borrows an honest peer's address, runs partner bridges, or has slow readers of very large blocks.

## Two kinds of trouble, among 200 peers

The check had passed on the first release, which had 20 kinds of fault. It had never had over 60 peers, slow lines between machines, or two kinds of trouble at once.
A model wrote [six drills](../test/system/README.md#two-kinds-of-trouble-at-once) from the docs, before it read any of the product. Each aims at a promise, an assumption or a limit that nothing outside had tried:

| the docs say | tried by |
| --- | --- |
| a block is counted only on 5 hosts that pass spot checks; of a partner's signers only some were checked | `deaths` |
| one honest copy in reach is enough; after a partition every holder has the union | `split` |
| a last copy has 5 in 45 s whatever else goes on; hot items spread | `crush` |
| growth hides no holder; copies come back past any number of full peers | `growth` |
| no copy is dropped without proof; peers behind routers count for nothing | `routers` |
| false mirrors cost only time, and one that is the last copy is rescued | `mirrors` |

Crowds of ground keys, the largest legal blocks, one-way partitions and rebuilt locators [were tried later](#five-more-drills).

**Choices.** The machine was shared, at a load of 60 to 200 on 32 threads. Excusing a refusal whenever the machine stalls would have hidden faults, so a missed limit still fails. It is
only marked `LATE` if the same thing later came right. Copies are counted twice: the disks cannot tell a mirror from an owner, and `status` is the product's own word.

**They can fail.** On `b6ef0fa`, `growth` (seed 575777113) left 143 items on under 8 hosts after 8 minutes. `routers` (727732849) left 11,926, some on 4, and peers retired too soon.

### What they found

These are all the runs before the code was frozen. No answer was wrong, nothing was lost, and no honest peer was banned.

| drill | commit, seed | answers | result |
| --- | --- | --- | --- |
| `faults -mode full`, 50 machines | fa7f221, 731904417 | 39,371 | **11 of 27,269 refused** as overloaded; one refusal took 8.35 s on a one-core host |
| `deaths` | fa7f221, 253262415; 9030920, 329454491 | 5,585; 6,907 | 8 copies in 170 and 236 s |
| `split` | fa7f221, 249477979 | 7,297 | nothing refused, in the partition either |
| `growth` | fa7f221, 765939234; 9030920, 7742588 | 5,653; 5,616 | 8 copies in 166 and 165 s |
| `crush` | fa7f221, 584778985; 7dbc369, 338256434; 0000889, 217712719 | 9,427; 3,826; 3,819 | **late**: 5 copies in 78, 48 and 50 s. In the first, `status` counted 8 only after 405 s |
| `crush` | 7d49401, 911965418 | 3,498 | 5 copies in 34 s |
| `routers` | fa7f221, 190671391 | 6,359 | **late**: 542 `unavailable`, all in the minute when `crush` flooded the same machine |
| `routers` | 0000889, 467796044 | 6,434 | all retired in 223 s |
| `mirrors` | fa7f221, 693498574 | 5,535 | 5 true copies in 17 s |
| `mirrors` | 9030920, 329275029 | | **broke off**: the checker's line lost 5.9 million datagrams, and no mirror was made |
| `rescue` | 0000889, 346378589; 7d49401, 118307036 | 581; 571 | 28 and 27 s |
| `surface`, `upgrade`, `signers` | 0000889; 143710572, 31387985, 648344700 | | passed |
| `deaths`, `distant`, `flood` | 7d49401; 208598735, 497584606, 414094481 | 4,691; 2,522; 1,037 | passed |
| `split`, `restart`, `disks` | 383144a; 285842046, 822292369, 846581018 | 9,569; 2,490 | passed |
| `faults -mode backfill` | 383144a, 132627254 | 7,664 | **failed**: a banned peer [was pinged](review.md#the-tests-that-changed-in-the-last-round), and `receipts` took over a minute at a load of 150 |
| `faults -mode short`; `upgrade` of 200 peers | abf9de0, 9252401; 635c40c, 36971810 | 1,150; 3,156 | passed |
| `faults -mode tight`, `surface`, `signers` | 717d701; 764187723, 202176605, 489680497 | 11,504 and 1,573 | passed |
| `mirrors` | 717d701, 955710500 | | **broke off**: 108 mirrors after 5 minutes at a load of 150, and 285 requests `unavailable` |
| `routers` | 717d701, 183654883 | 9,369 | **late**: the disks had 8 copies after 129 s, but `status` showed a shard at 7 until 410 s. It also took 4 shards for crowded. Not traced |

The 50 machines had one core each, at three sites 80 to 200 ms apart that lost 0.3 to 0.5%. Eighteen had lines of 50 Mbit/s, and ten of 20.

| finding | cause | state |
| --- | --- | --- |
| Two gateways at the slowest site refused stored blocks as "the network is overloaded", most within 0.1 s, while the other 48 hosts were refused nothing | a client judged the network by near guides, so one busy site looked like all | fixed in bbb57c4: `TestABusySiteIsNoOverloadedNetwork` |
| Under a flood, scarce shards missed the 45 s in 3 runs of 3 | pulls of a shard with 2 to 4 copies ranked below clients. The checker's guess, that locators queue behind bundles, was not the cause | fixed: `TestScarceShardsAreRescuedOverLinesThatClientsFill` |
| Peers that share one bottleneck do not back off enough | see below | [fixed](one-bottleneck.md) in simulation: `TestManyPeersShareOneBottleneck` |

### One bottleneck for all

The run of `mirrors` that broke off did not recover when the machine calmed down. So a throwaway drill gave the line a capacity and a queue of 1 s, at `7d49401` with no mirrors:

| capacity, datagrams a second | offered | lost | requests refused |
| --- | --- | --- | --- |
| none, for 60 s | 19,300, falling to 8,400 | none | 2 |
| 12,600, for 30 s | 7,100, rising to 12,800 as repair began | under 1% | from the last 10 s on |
| 2,100, for 20 s | 9,800 to 14,500 | about 80% | most |
| 12,600 again, for 60 s | 24,000 to 33,000, over half of it replies between peers | 48 to 61% | about 85% |

The rest of that run was spoilt by a starved line. The likely cause is the floors of the transport: 200 peers at 1 Mbit/s each are more than the line carried.
RFC 8085 asks for a circuit breaker here, and there was none. It takes many peers behind one line. [one-bottleneck.md](one-bottleneck.md) has the true cause, and the fix.

## Five more drills

The drills that had been late or had broken off were run again, on six cores of their own. Then a model that wrote none of the product aimed four new ones at what nothing outside had tried.
A fifth, `alone`, came from a failure. **Each of the five found a fault.** No answer was wrong, and no honest peer was banned.

| drill | what it showed at `eaef0ae` | cause |
| --- | --- | --- |
| `alone` | A gateway that could reach one peer refused blocks which that peer had | It gave up the dead of its table one at a time, and never came to the peer that it had joined through |
| `locators` | Two of four lost shards were never rebuilt, and no peer warned | Only the nearest peer checked a shard. For both it was a liar |
| `largest` | A block of 12 MB took 57 s from one copy to five | The holder booked its line for a pull's reply, but not for the blobs that it names. So seven pullers shared it |
| `largest` | Six peers peaked at 61 to 70 MB | Audits, pulls and writes could each hold such a block at once |
| `oneway` | One stored hash was `not_found` while all peers restarted in a partition | Guides that had just started named only the live peers, and outvoted the client's table. The silent holders then did not count |
| `crowds` | `status` called two shards scarce for 8 minutes, which had 11 and 22 holders | It took all peers out to a far crowd for part of that crowd. The holders did not |

`alone` began as a failure of `faults -mode backfill`, where 8 blocks showed only 7 copies after 5 minutes. The first guesses were repair, and a starved checker.
A copy that also read the disks failed on the same seed, though they had 8 of everything within 90 s. Its lone clients missed blocks that their peers had, one of them 19 times running.
So the count of copies was left as it is. `alone` passed three times in its first forms, in which the root file also named the dead peers.

These are all the runs before the code was frozen.

| drill | commit, seed | answers | result |
| --- | --- | --- | --- |
| `mirrors` | eaef0ae, 766159264 | 4,400 | 5 true copies in 13 s |
| `routers` | eaef0ae, 433946875 | 4,822 | all retired in 155 s; 8 by `status` in 178 s |
| `crush` | eaef0ae, 167840522 | 3,003 | 5 copies in 38 s |
| `faults -mode backfill` | eaef0ae, 280405629, twice | 8,102; 8,191 | **failed**: 8 and 2 blocks showed 7 copies |
| `alone`, first forms | eaef0ae; 450049727, 904648098, 181627365 | 1,875 | passed |
| `alone` | eaef0ae; 301814745, 731392583 | 585; 589 | **failed**: 5 and 1 refused |
| `largest` | eaef0ae, 900364327 | 3,981 | **failed**: 57 s; 70 MB |
| `crowds` | eaef0ae, 106372744 | 12,211 | **failed**: `status` |
| `oneway` | eaef0ae, 24245698 | 9,949 | **failed**: one `not_found`. One refusal took 11.6 s, while `alone` ran on the same cores |
| `locators` | eaef0ae, 86669853 | | **failed**, and was stopped. The other two shards came back after 260 s |
| `largest` | b59d59a, 975173842 | 3,821 | 42 s. **Failed**: 75 MB |
| `crowds` | 1493d45, 567219813 | 4,974 | passed |
| `surface` | 1493d45, 22762225 | | 328 probes |
| `deaths` | 853178c, 69641444 | 5,739 | 8 by `status` in 161 s |
| `faults -mode full` | 38d0f72, 419679198 | 15,892 | none of 10,640 refused outside partitions |
| `flood`, `rescue`, `oneway` | f36762f; 556395703, 261987942, 719756411 | 1,118; 574; 10,894 | passed |
| `locators` | 1575206, 252741434 | 16,768 | all came back in 10.5 minutes. **Failed** its own guard, that some liar is banned |

My guess for that last failure was that the two junk peers had been given nothing, so they are now honest until the restart. The guard failed again.
It looks only at lasting clients, and a capture showed that those send nothing to the junk peers, presumably since hints mark them as failing. New clients banned both. A new gateway now reads everything just after the restart.

## The frozen code

**The check is not clean.** No answer differed from the archive's, no bundle was lost, and no honest peer was banned. But the runs below found [faults that are open](#open-faults).

The code was frozen at `3d25f8b`. A change to the verdict `not_found` then made `727dae4`, and one to the check for routers `82ebdab`. There was time to repeat only some parts on those.
These are all the runs, on new seeds. Three to five ran at a time on 16 cores, at a load of 70 to 210, so a starved machine may explain what was only late.

| part | at `3d25f8b`: seed, result | at `727dae4` |
| --- | --- | --- |
| `surface` | 258001005, passed | 241076046, passed |
| `faults -mode short` | 474897724, passed | 175317775, passed |
| `faults -mode full` | 275242026, passed | 488043532, passed |
| `faults -mode half` | 433820971, **late**: two refusals took 8.2 and 8.4 s | |
| `faults -mode backfill` | 930293269, **failed**: `receipts` took over a minute. 8 copies in 131 s | |
| `faults -mode tight` | 179976496, **failed**: 66 blocks on 6 or 7 hosts | |
| `disks` | | 548806845, passed: 25 power losses, 51,519 reads |
| `upgrade` of 200 peers from `b6ef0fa` | 256333034, passed | 343316372, passed |
| `restart` | 369229602, **failed**: 2 `not_found` | 589078192, passed |
| `rescue` | 245993159, 14 s | 451122476, 24 s |
| `distant` | | 121976864, passed |
| `flood` | 175018944, **failed** its guard: 7 of 24 greedy readers lasted, and it wants 8 | 190406719, passed |
| `signers` | 387895008, passed | 854747776, passed |
| `alone` | 20433810, passed | 150633621, passed |
| `largest` | 263699561, **failed**: 62 MB; 51 s, where 50 are allowed | 20159153, **failed**: 65 MB; 73 s |
| `locators` | 796708309, all rebuilt, but **failed** the guard above; 979229703, **failed**: 14 not rebuilt | |
| `deaths` | 559200953, passed | 102964780, **failed**: 3 blocks counted on 4 hosts; 922365995, passed |
| `split` | 798932477, **failed**: one `invalid_proof` | 872021583, passed |
| `oneway` | | 318963484, passed |
| `crush` | 627847398, **late**: 51 s; one refusal took 11.1 s | 266716957, 30 s |
| `growth` | 528857699, passed | 415648530, passed |
| `routers` | 852664183, **failed**: one peer never retired; 589421101, passed, with more logging | |
| `mirrors` | 311832379, 14 s | 593374312, 13 s |
| `crowds` | 179900203, passed; 8 by `status` in 255 s | |

At `82ebdab`, `surface` (816417261), `faults -mode short` (557423322) and `routers` (809194592) passed. **The whole check has not run on that commit.**

Throwaway copies also ran `locators` twice on seed 796708309, cut short, to find why the guard failed. Another made six restarts one by one, on seed 369229602:
it got 5 `not_found` at `eaef0ae`, and 2 at `3d25f8b`. A pass at `727dae4` does not close a failure at `3d25f8b`, since the change between them touched none of their causes.

### On 50 machines

These ran at `3d25f8b`, at three sites 80 to 200 ms apart that lost 0.3 to 0.5%. Host 0 had four cores and the others one. Eighteen had lines of 50 Mbit/s, and ten of 20.

| mode, seed | answers | stored, refused | blocks kept | all copies back | peak memory | result |
| --- | --- | --- | --- | --- | --- | --- |
| full, 618204417 | 36,437 | 0 of 24,350 | 607 | 45 s | 48 MB | **late**: 15 refusals took over 8 s, and the longest that was printed 10.0 s |
| backfill, 275930861 | 12,951 | 0 of 9,903 | 2,222 | 87 s | 47 MB | **failed**: some answers had no reference |

The second failure is the checker's. Its 49 hosts asked the archive 392 questions at once, and 170 got an error, which it took for "no such block". A local archive under such a load says that it is busy.
No answer differs from any reference. Of the 129 that had none, 119 equal those of an archive that was built again from the seed. The other 10 are of blocks from the run itself, after its reorgs, and **stay unchecked**.
The checker now asks again.

### Open faults

| fault | seen | what is known |
| --- | --- | --- |
| **A rebuild can leave locators out for good**, which hides their transactions | 14 locators after 10 minutes, in one run of the three since the fix | The one that was printed is of a shard whose only rebuilder was a `drip` liar. Probably the holders pulled most of it from there, so that it passed for whole |
| With partners, a block can count as stored on 4 hosts that serve | 3 blocks of 1,600, in one run | They are in neighbouring shards. Probably one liar's receipt escaped the sampled checks. All had 8 copies later |
| A stored item is `not_found` or `invalid_proof` while a whole network restarts | 1 or 2 requests, in two runs | Peers that have just started deny, and name only those whom they have reached. [The likely cure](dead-tables.md) is at the peers. The `invalid_proof` was not traced |
| A retiring peer hands nothing over | 1 of 30 peers, for 8 minutes, in one of the three runs here | Not traced. It kept its data, and logged nothing. Three of its 18 nearest were behind routers |
| On nearly full disks, new blocks stay under 8 copies | 66 of 639 | All but one of the honest folders were over 96% full, while some older blocks had 11 to 13 copies |
| A peer passes 60 MB while the largest blocks are rescued | every run of `largest` here; up to 65 MB | Two such rescues may overlap |
| A rescue misses its limit | by 6 s in `crush`, and by up to 23 s in `largest` | On crowded cores |
| A gateway refuses after up to 10 s, and not 8 | one-core hosts, in partitions | Some of those refusals say that the gateway is busy |
| `tracewell receipts` takes over a minute for 2,100 blocks | on crowded cores, as twice before | |

Still not tried from outside: `sly` peers among 200, a borrowed address, IPv6, and a partition that some hosts bridge.

## A soak with state, calls and the new repair

The checker was a model that wrote none of the product. [The soak](../test/system/README.md#the-soak) ran on 6 cores, which it kept full.
**No answer was wrong, no confirmed block was lost, and no honest peer was banned. But the check is not clean, and it missed its aim of 100,000 answers.**

| promise | how the record is checked | `79771260`, seed 7, 33 minutes |
| --- | --- | --- |
| A trace is the archive's | its bytes; in JavaScript, its value | 32,842 right, 0 wrong |
| State and calls are proved | the same, with absent keys, overrides and estimates. The node runs calls by the same code, so this tries only the state that they read | 19,100 reads and 10,552 calls right, 0 wrong |
| Each interface gives those | | gateways 41,316; Go 11,701; JavaScript 5,795; commands 2,946 |
| Evidence verifies offline | `verify` gives the archive's answer | 736 |
| Stored means five receipts | distinct keys and hosts, as `tracewell receipts` lists them | all 40,340 items |
| Stored stays retrievable | a new gateway's walk, after 9 more disks were lost with no bridge | all 6,304 requests, for 2,104 blocks |
| New blocks arrive | from final to stored; to indexed | at most 108 s; 108 s. **19 of the last blocks were not yet readable** when the bridges were ended |
| Liars are dropped, and honest peers are not | IDs and addresses in clients' files of bans | all 8 clients banned both `junk` peers, and nobody else |
| Refusals are explicit | a reason, and never `not_found` | all |
| They come in time | the timeout and 0.5 s, or 1 s for a command | **32 replies late**, by up to 2.6 s over the timeout; none at a gateway |
| Few are refused | of what was confirmed, outside partitions | **24 traces (0.07%), 102 reads (0.5%), 447 calls (4%)** |
| A peer stays under 60 MB; a gateway under 512 | peak resident size | **89 MB**, and 40 peers over; 305 MB |
| A retiring peer leaves | | **0 of 11**, the first in 26 minutes. They kept their data |
| An attester signs one history | none says `refusing`, and no client sees a conflict | held |

There were 274 faults, 2 partitions and 42 reorgs. Certificates were in use while notaries met faults, but the record cannot see them, nor amplification. Histories and proved absence are not built.
One wiped bridge exited because the node was down at its first start, as its page says. The driver now waits for the node.

**The retirements.** A peer leaves only when all of its shards are proved at once. The first got down to 25 of 224 groups, and then went back to all of them.
My guess is that a fault every 8 s among 32 peers always undoes some proof; that was not traced. Among 14 quiet peers and three liars, one retires in 20 s, and in 18 s with `ba63e99`.
The stuck peers piled up, until only 14 honest ones took data, and answers fell from 55 a second to 11. So the refusals and the memory are those of an overloaded network. The driver now gives up on a retirement after 5 minutes, and the checker fails on it.

Likewise, 21 of the 24 peers whose capacity was lowered were still over it 2 to 3 minutes later.

**A second run,** of 7 minutes at `af78afe4` on seed 8, had 24,265 right answers and none wrong. All 823 blocks were kept, and no honest peer was banned.
Nothing was late, and nothing confirmed was refused outside partitions. Five peers passed 60 MB, the largest with 67. Its one retirement had not ended when the faults did.

### Reading the code

| tried | result |
| --- | --- |
| owners that claim nothing, in a load | [a bug, now fixed](bugs/emptied-owners-in-a-load.md) |
| one death in a load, with real membership on a simulated network | 8 copies after 60 s, on 3 seeds |
| 54,865 changes to four files of state evidence, with mended checksums | none changed the answer to its question. 477 were accepted with the same answer: the known issue `state-evidence`. 448 asked another question |
| 58 odd reads and calls at the node, a gateway and JavaScript; `txIndex` for each transaction of a block | the same at all three, but for `too_recent`; each is that transaction's trace |
| every copy of a shard's tiles deleted | 4 of 12 keys were refused, and `status --check` passed: the known issue `lost-index`. A bridge brought them back in 58 s |

The manifest does not name pages and tiles, which matters little. By the code, one that is unreadable or lacks its code still holds back a drop. Only what is gone or damaged does not, and a drop destroys nothing of that.
A lost page costs time, since readers turn to its children. A lost tile needs a bridge. So the gap that matters is that no alert says so.
The bridge's referees and its order of copies were only read: the soak's bridges are not partners.

### Drills and scripts

At `79771260`, `upgrade` passed from `ba63e99` (seed 582399565), `6f055cd` (545733057) and `b6ef0fa` (408043670). So did `disks` (624373825) and `restart` (781388619).
Of 16 scripts for old bugs of copies, drops and sweeps, 14 passed and none showed its bug. Four first timed out in their set-up, probably since the index does not fit their small peers.
Three of those were run again with `--no-index`: two passed, and one timed out waiting for a drop, which was not traced.
