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
