# Old against new

The commit that ends the work on faults, and from which the work on speed starts, is `2c92b88`. Some fixes to repair and
to overload came after it, so the gain below is not all from [parity and insurance](racing.md).

Each pair ran in turn on a fresh 32-thread machine, on real processes and new seeds. "Stolen" is CPU time lost to other tenants.

## With liars and churn

500 peers, 4,000 blocks, 5,000 clients, 250 requests a second for 120 s. No answer was wrong, no stored transaction was refused,
no block was lost, and every invalid response was detected.

| seed | commit | p50 | p99 | p99.9 | first p99 | a peer's CPU | worst peer, MB | stolen, s | lab kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | `2c92b88` | 223 | 772 | 1,050 | 990 | 3.7% | 50 | 550 | no |
| 201 | `037c5a2` | 207 | 635 | 787 | 831 | 2.5% | 55 | 56 | yes |
| 202 | `2c92b88` | 223 | 632 | 840 | 784 | 3.3% | 50 | 183 | yes |
| 202 | `037c5a2` | 212 | 566 | 717 | 777 | 2.1% | 47 | 36 | yes |
| 203 | `2c92b88` | 236 | 755 | 1,104 | 1,039 | 3.6% | 67 | 701 | no |
| 203 | `037c5a2` | 211 | 583 | 762 | 828 | 2.3% | 44 | 137 | yes |

The medians of p99 are 755 and 583 ms, but the old code's machine was short of CPU on two seeds. Only seed 202 compares the protocols fairly:
10% off the p99, which is what simulation gave. Part of the saving in CPU is the lab giving each peer one core.

## The first version, with no liars or churn

500 peers, 400 blocks, 2,500 clients, 250 requests a second for 30 s. No answer was wrong or refused.

| seed | commit | p50 | p99 | p99.9 | first p99 | a peer's CPU | worst peer, MB | stolen, s | lab kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | `091bbb6` | 214 | 601 | 876 | 821 | 3.1% | 47 | 145 | yes |
| 301 | `d900911` | 207 | 563 | 696 | 824 | 1.9% | 38 | 64 | yes |
| 302 | `091bbb6` | 208 | 678 | 1,007 | 832 | 2.9% | 45 | 32 | yes |
| 302 | `d900911` | 198 | 607 | 968 | 868 | 1.8% | 41 | 2 | yes |
| 303 | `091bbb6` | 220 | 791 | 978 | 829 | 3.0% | 49 | 85 | no |
| 303 | `d900911` | 203 | 542 | 770 | 811 | 1.9% | 36 | 151 | yes |

Where both kept up, the p99 fell by 6 and 10%. First requests gained nothing. Two earlier comparisons at 500 requests a second, most of
whose runs overloaded the machine, are in [overload.md](overload.md).

## Both again, after the work on speed

The workloads are the same, and the seeds are new. The lab's link shaper also changed between the commits (`90655e4`): the clients'
process now holds delayed packets, so a peer wakes less often. Part of the saving in a peer's CPU is therefore the lab's, and these
runs do not say how much. [overload.md](overload.md) describes the change, and found that it did not move the latency.

### With liars and churn

No answer was wrong, no block was lost, and every invalid response was detected. One run of the new code collapsed.

| seed | commit | p50 | p99 | p99.9 | first p99 | a peer's CPU | worst peer, MB | stolen, s | lab kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1001 | `2c92b88` | 222 | 727 | 1,000 | 948 | 3.79% | 63 | 54 | yes |
| 1001 | `73b863d` | 202 | 550 | 854 | 908 | 1.15% | 51 | 5 | yes |
| 1002 | `2c92b88` | 241 | 832 | 1,397 | 936 | 3.68% | 68 | 290 | no |
| 1002 | `73b863d` | 8,273 | refused | refused | refused | 1.65% | 45 | 939 | no |
| 1003 | `2c92b88` | 229 | 616 | 862 | 761 | 3.85% | 56 | 2,049 | yes |
| 1003 | `73b863d` | 207 | 477 | 627 | 678 | 1.03% | 44 | 10 | yes |

Where both kept up, the p99 fell by 24 and 23%. With the collapse counted as the worst run, the medians of p99 are 727 and 550 ms.

On seed 1002 the new code refused 11,228 of 30,198 requests (37%) although their transactions were stored. The other five runs refused none.
At p99 the lab sent requests 3.3 s late and packets up to 2 s late. Other tenants took 939 s of CPU, which may be the cause, but the run
was not repeated, so a fault in the new code or the new shaper is not ruled out. The old code lost more on seed 1003 and kept up; its load took 213 s
against 111 and 117, so that loss probably came before the traffic.

### The first version, with no liars or churn

No answer was wrong or refused, and no block was lost.

| seed | commit | p50 | p99 | p99.9 | first p99 | a peer's CPU | worst peer, MB | stolen, s | lab kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1011 | `091bbb6` | 204 | 654 | 797 | 833 | 2.89% | 39 | 24 | yes |
| 1011 | `e77c528` | 193 | 504 | 764 | 784 | 0.73% | 38 | 3 | yes |
| 1012 | `091bbb6` | 227 | 652 | 872 | 833 | 2.96% | 127 | 260 | no |
| 1012 | `e77c528` | 197 | 487 | 619 | 770 | 1.62% | 60 | 12 | no |
| 1013 | `091bbb6` | 198 | 644 | 884 | 822 | 2.89% | 44 | 20 | yes |
| 1013 | `e77c528` | 185 | 485 | 618 | 792 | 1.43% | 37 | 9 | no |

The medians of p99 are 652 and 487 ms, but both kept up only on seed 1011, where the p99 fell by 23%.

The lab fell behind the new code twice, with little stolen: at p99, requests were 478 and 117 ms late. In those two runs the load
ended after 10 s, against 24 s on seed 1011, and a peer's upkeep was 998 and 914 kbit/s, against 180 (the old code: 225 to 279).
The traffic may have begun while peers were still busy with their start or with the load; this was not checked.

## The final code

The same two workloads ran on new seeds against `b24bdb2`, 500 peers each. Within a pair the requests were identical, byte for byte, and no run was repeated.
In all twelve runs, no answer was wrong, no stored transaction was refused, and no block was lost. Latencies are in ms, and upkeep in kbit/s a peer.

    CGO_ENABLED=0 go build ./cmd/tracewell
    ./tracewell lab generate --out w --seed 1301 --blocks 4000 --clients 5000 --rate 250 --duration 120s    # then set load_settle_s to 45
    ./tracewell lab generate --out w --seed 1311 --blocks 400 --clients 2500 --rate 250 --duration 30s --dishonest 0 --churn 0
    ./tracewell lab run w --out o    # after either

### With liars and churn

| seed | commit | p50 | p99 | p99.9 | first p99 | invalid, all detected | a peer's CPU | worst peer, MB | upkeep | load, s | stolen, s | lab kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1301 | `2c92b88` | 213 | 638 | 868 | 851 | 7,597 | 3.55% | 67 | 244 | 129 | 363 | yes |
| 1301 | `b24bdb2` | 198 | 487 | 652 | 803 | 6,411 | 0.93% | 39 | 156 | 80 | 25 | yes |
| 1302 | `2c92b88` | 219 | 672 | 905 | 896 | 5,351 | 3.61% | 44 | 280 | 119 | 145 | no |
| 1302 | `b24bdb2` | 204 | 530 | 707 | 835 | 4,202 | 1.19% | 40 | 496 | 35 | 24 | yes |
| 1303 | `2c92b88` | 217 | 656 | 909 | 896 | 5,147 | 3.75% | 47 | 321 | 119 | 225 | yes |
| 1303 | `b24bdb2` | 202 | 509 | 673 | 848 | 4,399 | 1.33% | 39 | 543 | 33 | 37 | yes |
| median | `2c92b88` | 217 | 656 | 905 | 896 | | 3.61% | 47 | 280 | 119 | 225 | |
| median | `b24bdb2` | 202 | 509 | 673 | 835 | | 1.19% | 39 | 496 | 35 | 25 | |

Where both kept up, the p99 fell by 24 and 22%. On seed 1302 the lab sent the old code's requests 23 ms late at p99, against a limit of 20.

### The first version, with no liars or churn

| seed | commit | p50 | p99 | p99.9 | first p99 | a peer's CPU | worst peer, MB | upkeep | load, s | stolen, s | lab kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1311 | `091bbb6` | 207 | 621 | 743 | 814 | 2.90% | 52 | 266 | 35 | 27 | yes |
| 1311 | `b24bdb2` | 194 | 484 | 670 | 815 | 0.83% | 39 | 114 | 12 | 5 | yes |
| 1312 | `091bbb6` | 205 | 651 | 860 | 851 | 3.17% | 51 | 331 | 37 | 90 | yes |
| 1312 | `b24bdb2` | 190 | 494 | 643 | 763 | 1.32% | 35 | 875 | 9 | 1 | no |
| 1313 | `091bbb6` | 209 | 664 | 817 | 890 | 3.15% | 63 | 305 | 35 | 19 | yes |
| 1313 | `b24bdb2` | 196 | 483 | 631 | 820 | 1.29% | 35 | 806 | 10 | 4 | no |
| median | `091bbb6` | 207 | 651 | 817 | 851 | 3.15% | 52 | 305 | 35 | 27 | |
| median | `b24bdb2` | 194 | 484 | 643 | 815 | 1.29% | 35 | 806 | 10 | 4 | |

Both kept up only on seed 1311, where the p99 fell by 22% and first requests gained nothing. On the other two the lab fell behind the new code
with almost nothing stolen: at p99, requests were 26 and 41 ms late, and packets 32 ms.

### What weakens the comparison

- **The new code's upkeep was higher in four pairs of six.** These are its two shortest loads on each workload, and they include both runs in which the lab
  fell behind it. Seeds 1012 and 1013 showed the same. Work left from the start or the load may run on into the traffic; this is still not checked.
- **The old code lost more CPU to other tenants in every pair,** up to 4% of the machine against 0.6%. It also used three times as much. The loss may have raised its latencies.
- **Each commit ran its own lab.** The new one has the new shaper, and gives a peer one core where the old gave two, so the saving in CPU is partly the lab's.
- **There are three pairs, and the old commit always ran first.** The short workload has only about 7,500 requests, so its p99.9 rests on a handful.
- **The collapse on seed 1002 is not explained.** It did not recur, but no run of the new code here lost more than 37 s, against 939.
- **Two changes to the product came later.** `0109fca` and `901e1f0` change the reason given for a refusal, and were not timed against the old commits.

## Taking turns, and slow holders

`f6ae444` adds [turns on a client's line](auditor-parallelism.md#taking-turns), [salvage](slow-holders.md), a steadier [pace](pacing.md) and a tighter
[memory limit](peer-footprint.md) to `a300edb`. None was meant to move the headline. The two ran alternately on a machine of their own, with 500 real processes and `load_settle_s` 30.
Cells are old, then new.

| `--blocks 2000 --duration 70s` | p50, ms | p99, ms | first p99 | worst peer, MB | refused |
| --- | --- | --- | --- | --- | --- |
| seed 1531 | 208, 208 | 548, 564 | 887, 907 | 40, 38 | 0, 0 |
| 1532 | 205, 203 | 507, 507 | 827, 814 | 38, 35 | 0, 0 |
| 1533 | 202, 202 | 529, 531 | 861, 867 | 38, 39 | 0, 0 |

| the [death run](first-release.md#targets) | p99, ms | after the deaths | auditor, blocks/s | worst freshness, s | refused of 48,000 | lab kept up | whole run, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seed 1511 | 1,384, 535 | 549, 534 | 32.7, 33.9 | 21.1, 17.0 | 103, 0 | no, yes | 213, 232 |
| 1512 | 1,580, 1,231 | 596, 704 | 32.3, 31.6 | 13.8, 13.9 | 124, 4 | no, no | 215, 246 |
| 1513 | 688, 546 | 561, 547 | 33.8, 33.9 | 12.7, 13.5 | 3, 0 | no, yes | 216, 244 |

I claim no gain from the second table: where the lab falls behind, it measures the machine. The old code had more upkeep in each pair, 909 to 973 kbit/s against 540 to 654.

**Not explained: the new runs lasted 19 to 31 s longer.** In the one such pair whose log I read, all of that was the wait for the very last copies, 58 s against 38. Thirty seconds before,
the counts of copies were within 0.2%. A pull that runs out of time now makes its source a last resort, which may be the cause. Simulations of 160 peers, of which a fifth die, showed no clear
difference: on seeds 1551 to 1554 the old code waited 53, 27, 74 and 59 s, and the new 86, 28, 57 and 61.

### On a shared machine

The first runs of `f6ae444` looked like a bad regression. The lab fell behind in all of them. No answer was wrong and no block was lost.

| run | commit | CPU-seconds stolen | p50 / p99, ms | refused |
| --- | --- | --- | --- | --- |
| the whole reference, seed 1501 | `f6ae444` | 572 | 229 / 1,048 | 0 |
| 1502 | `f6ae444` | 655 | 221 / 926 | 0 |
| 1503 | `f6ae444` | 626 | 293 / refused | 8.5% |
| death, 1511 | `f6ae444` | 303 | refused | 64% |
| death, 1511, alternately from here on | `a300edb` | 4 | 250 / 3,123 | 1.0% |
| | `f6ae444` | 124 | 221 / 906 | 0.2% |
| death, 1512 | `a300edb` | 239 | 475 / refused | 9.0% |
| | `f6ae444` | 99 | 386 / 6,526 | 3.4% |

The old code did as badly there, once with nothing stolen, so stolen time does not show all of a machine's slowness. This is the [collapse](overload.md) of a lab that is short of CPU. A hot run was broken off.

## Near holders

`b6ef0fa` against `524e183` on real processes, in turns, the release first, on an idle machine of 32 threads. [fifth-release.md](fifth-release.md#on-real-processes) has the commands.
Spot checks for routine audits came after `524e183`. No run was repeated or dropped.

| seed | commit | p50 | p99 | p99.9 | first p50 | first p99 | upkeep, kbit/s | peer CPU, % | worst peer, MB | load, s | stolen, s | kept up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | b6ef0fa | 202 | 495 | 627 | 334 | 787 | 190 | 0.98 | 34.5 | 73 | 5 | yes |
| 7101 | 524e183 | 158 | 339 | 708 | 246 | 554 | 217 | 1.05 | 37.1 | 262 | 15 | yes |
| 7102 | b6ef0fa | 208 | 566 | 765 | 343 | 896 | 415 | 1.16 | 38.4 | 25 | 11 | yes |
| 7102 | 524e183 | 161 | 359 | 614 | 253 | 596 | 81 | 0.85 | 39.3 | 264 | 89 | NO |
| 7103 | b6ef0fa | 199 | 490 | 663 | 328 | 802 | 149 | 0.96 | 35.1 | 70 | 159 | yes |
| 7103 | 524e183 | 154 | 308 | 628 | 251 | 480 | 99 | 0.81 | 46.0 | 262 | 113 | yes |
| median | b6ef0fa | 202 | 495 | 663 | 334 | 802 | 190 | 0.98 | 35.1 | 70 | | |
| median | 524e183 | 158 | 339 | 628 | 251 | 554 | 99 | 0.85 | 39.3 | 262 | | |

| seed | commit | checked | mean copies | mirrors | asked_mean | peers sent, KB | client sent, KB | client state, KB | invalid | send lag p99, ms | wall, s | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | b6ef0fa | 22,359 | 8.31 | - | - | - | - | 8.8 | 3,219 | 1.8 | 200 | 1,581 |
| 7101 | 524e183 | 22,359 | 7.91 | 4.34 | 8.16 | 132 | 41 | 16.3 | 216 | 2.2 | 389 | 2,674 |
| 7102 | b6ef0fa | 22,132 | 8.11 | - | - | - | - | 8.5 | 3,170 | 2.5 | 149 | 1,348 |
| 7102 | 524e183 | 22,132 | 8.08 | 4.27 | 7.58 | 144 | 43 | 15.6 | 138 | 28.9 | 389 | 2,625 |
| 7103 | b6ef0fa | 22,579 | 8.19 | - | - | - | - | 8.2 | 2,326 | 2.1 | 188 | 1,599 |
| 7103 | 524e183 | 22,579 | 8.00 | 3.69 | 7.92 | 135 | 40 | 15.1 | 212 | 2.2 | 383 | 2,642 |

Breakdowns: total / locator / holders / first byte / transfer / verify in ms; KB; peers asked.

| seed | commit | median | slowest 1% | p99 in each 10 s |
| --- | --- | --- | --- | --- |
| 7101 | b6ef0fa | 202/62/49/60/28/3; 112; 31.3 | 552/156/100/174/117/5; 294; 38.1 | 513 489 516 482 500 490 513 479 |
| 7101 | 524e183 | 158/56/56/6/36/3; 109; 8.2 | 496/177/175/56/84/3; 157; 25.5 | 386 306 379 432 301 321 302 301 |
| 7102 | b6ef0fa | 208/61/50/61/32/3; 125; 31.6 | 647/154/112/185/190/7; 365; 41.0 | 626 549 555 543 564 598 574 584 |
| 7102 | 524e183 | 161/57/58/4/39/3; 115; 7.8 | 470/153/128/36/98/54; 217; 20.6 | 349 332 351 325 453 325 324 328 |
| 7103 | b6ef0fa | 199/61/50/58/27/3; 123; 30.9 | 564/148/92/159/158/7; 315; 39.5 | 488 536 512 481 488 478 474 483 |
| 7103 | 524e183 | 155/54/55/3/39/3; 112; 8.1 | 430/135/124/34/131/6; 273; 20.4 | 318 405 297 312 299 307 302 302 |

What weakens it:

- The lab fell behind the new code on seed 7102: requests were 29 ms late at p99, against a limit of 20. Where both kept up, the p99 fell by 31 and 37%.
- The p99.9 shows no clear gain, and was worse on seed 7101. It rests on about 15 requests.
- `load_settle_s` 120 bounds the run. It caps the wait for last copies, and then again the wait for mirrors; the default has no cap.
  The new code's load took 262 to 264 s each time, which suggests that both waits ran to the cap. The logs were not kept, so this is an inference.
- The new code's network was therefore 190 to 240 s older when traffic began. Its lower upkeep may come partly from that:
  the release's highest upkeep and p99 followed its shortest load. On seed 7101 the new code's upkeep was the higher.
- The worst peer's memory was higher in all three pairs, and a client's state nearly doubled.
- Three pairs, the release always first, with 1,500 of the reference's 10,000 blocks and half of its clients, rate and duration.

## Mirrors by need, and warrants

`b6ef0fa` against `469d3d3`, as above but on seeds 7201 to 7203 and with `load_settle_s` 240. [fifth-release.md](fifth-release.md#on-real-processes) has the waits. No run was repeated or dropped, and the lab kept up in all six.
Clients made 4.5 traces each, so [warrants](warrants.md) played almost no part.

| seed | load with its waits, s; the release's | mirrors | stolen, s; the release's | the slowest 1%: a liar or dead peer asked, a long transfer, a near holder not asked first, a lost packet |
| --- | --- | --- | --- | --- |
| 7201 | 386; 68 | 5.1 | 53; 11 | 101, 22, 17, 7 |
| 7202 | 371; 24 | 4.8 | 61; 6 | 50, 58, 21, 14 |
| 7203 | 337; 26 | 5.3 | 24; 169 | 32, 61, 13, 38 |

- The p99 is about 40 ms over the simulation's. After a real load, uplink hints are still those of `lan` speed, and the median transfer takes 39 ms, not 31.
- The wait for mirrors had twice the cap of the runs above, so part of the gain since `524e183` is that.
- The first version, `091bbb6`, was not timed again.
