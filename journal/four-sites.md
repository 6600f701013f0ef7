# Three versions side by side, and 100 machines

Whether the gain of [near holders](near-holders.md) shows outside the lab, and against which versions.

## On 100 machines at four sites

Each of 100 one-core machines ran five plain `tracewell peer` processes of `fa7f221`, and five of the first release, as two networks. Each peer had an `--upload-limit` of 10, 20, 50 or 100 Mbit/s.
The sites had the shares and round trips of [`wan`](../docs/workloads.md#the-wan-network), with 17 ms for the access lines, and lost 0.3% of packets. One bridge for each network stored 800 blocks, in 32 and 37 s.

Three minutes later, ten two-core machines ran about 1,000 new clients of each version at the same time, through the Go package. Each asked once in 10 s.

    sites ask -root root.json -questions questions.json -clients 100 -gap 10s -duration 70s     # experiments/sites

| ms | warm p50 / p99, `fa7f221` | the first release | first request, p99 | the first release |
| --- | --- | --- | --- | --- |
| round 1, 5,788 warm traces | 130 / 247 | 187 / 456 | 287 | 645 |
| round 2, 5,895 | 114 / 251 | 186 / 463 | 248 | 516 |
| round 3, 6,145 | 104 / 245 | 187 / 444 | 256 | 500 |
| clients that had made 100 traces, 2,363 | 101 / 247 | 185 / 450 | | |
| 45 s, with a fifth of the machines' peers killed after 15, 3,433 | 109 / 305 | 189 / 464 | 279 | 581 |

Each version gave 35,985 answers. None differed from the archive's, and none was refused.

| round 3, p50 / p99 | `eu` | `na` | `asia` | `south` |
| --- | --- | --- | --- | --- |
| `fa7f221` | 80 / 181 | 105 / 237 | 160 / 254 | 129 / 276 |
| the first release | 148 / 299 | 192 / 333 | 241 / 523 | 334 / 511 |

- **This is kinder than the lab.** No peer lied, and the clients' lines had no limit, so padding was free.
- The median fell from round to round, though each had new clients. Why was not traced.
- By round 3's end, today's peers had used 2.4 s of CPU each and the release's 1.7, mirrors and the load included. They took 34 MB on average and 41 at most, against 28 and 34.
- The machines are virtual and joined by tunnels. Their processors differ by up to a factor of two.

## Three versions, with no liars

    tracewell lab generate --out w --seed 8201 --peers 300 --blocks 400 --clients 1500 --rate 150 --duration 42s --dishonest 0
    tracewell lab run w --out o     # with settle_s 1

Real processes on a machine of its own with 32 AMD EPYC threads, in turns, each version with its own lab. Seeds 8201 to 8203. No answer was wrong, and nothing stored was refused.

| ms | warm p50 | warm p99 | first request, p99 |
| --- | --- | --- | --- |
| the first version, `091bbb6` | 217, 208, 204 | 531, 532, 517 | 817, 738, 870 |
| the first release, `b6ef0fa` | 202, 198, 194 | 451, 457, 450 | 783, 753, 796 |
| `1425406`, with the wait for mirrors cut to 70 s | **171**, 157, **164** | **495**, **326**, **459** | 612, 542, 609 |

**Two of today's three runs were no better than the release at p99.** I had cut the wait for mirrors to save time, and their traffic began with 3.3 and 3.5 mirrors of each item, while the rest were being copied.
The same seeds in simulation, at `7830d0b` and after a real load, show what that wait is worth:

| `load_settle_s` | p50 / p99, seeds 8201 and 8203 | mirrors |
| --- | --- | --- |
| 70 | 158 / 349, 148 / 363 | 3.3, 3.3 |
| 400 | 156 / 288, 144 / 287 | 4.1, 4.1 |

Clients expect a mirror as soon as the hints name it, so one that is not filled is worse than none. [Reading a durable holder at once](failed-holders.md) came after the real runs, and takes back part of that.
