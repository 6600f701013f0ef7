# Beside the sixth release

**Result.** Among 500 real processes, whole runs take 0.76 times the processor time of the release, `a598475b`, and the wait is about level. **Peak memory is higher, and blocks have 39% fewer mirrors.** Small runs of repair and of a load show no difference.

Each benchmark took turns, the release first, three times on one seed, with no warm-up, on an otherwise idle machine with 32 virtual AMD EPYC threads. Runs are in their order.
The difference includes all that came after the release, fixes too, and not only the changes for speed.

## 500 peers

    experiments/figures built built 73119 settled

`f15aa84a` lacks the last few changes to repair and to clients. No run had a wrong answer or a refusal.

| | `a598475b` | `f15aa84a` | ratio of medians |
| --- | --- | --- | --- |
| warm, p50/p99 ms | 159/320, 160/356, 160/327 | 160/315, 159/315, 159/317 | 0.99/0.96 |
| a first request | 253/451, 253/483, 251/421 | 254/447, 252/498, 253/457 | 1.00/1.01 |
| peers asked | 6.8, 7.0, 6.7 | 7.0, 6.9, 6.9 | 1.01 |
| mirrors of a block | 7.2, 7.5, 6.6 | **4.4, 4.6, 4.3** | 0.61 |
| a peer's % of a core during the traffic | 0.94, 1.08, 1.04 | 0.88, 0.92, 0.92 | 0.88 |
| the worst peer's peak MB | 64, 67, 61 | **68, 69, 69** | 1.08 |
| the whole run's CPU-seconds | 2,440, 2,300, 2,131 | 1,759, 1,898, 1,680 | 0.76 |

- Some of the saved time may be mirrors that were not copied. That was not told apart.
- `992aff94`, which fills mirrors at once beside clients, came later. Whether it restores them here was not measured.
- The memory was not traced in these runs. The collector [has more room now](cost-of-upkeep.md).

## Repair and a load

    taskset -c 0-15 experiments/figures DIR TOOLS 6482913 repair &
    taskset -c 24-31 experiments/figures DIR TOOLS 6482913 load

Both programs ran under the script and tools of `ef86cee6`. The load ended within 26 s, long before repair's meter started. Every run ended without an error.

| | `a598475b` | `ef86cee6` | ratio of medians |
| --- | --- | --- | --- |
| repair: peers' CPU-seconds in 70 s | 53.3, 44.5, 60.1 | 39.6, 52.1, 46.3 | 0.87 |
| MB copied | 714, 364, 351 | 482, 445, 585 | 1.32 |
| ms for a MB | 75, 122, 171 | 82, 117, 79 | 0.67 |
| the load: seconds until stored | 9.2, 7.5, 8.2 | 7.5, 8.7, 9.4 | 1.06 |
| its CPU-seconds | 67.1, 53.3, 58.6 | 51.5, 59.6, 66.0 | 1.02 |
| the builder's part | 10.6, 8.8, 10.9 | 8.5, 10.5, 12.5 | 0.99 |
| the bridges' | 9.5, 6.0, 6.6 | 6.4, 7.1, 7.8 | 1.08 |
| the peers' | 47.0, 38.5, 41.1 | 36.6, 42.0, 45.8 | 1.02 |
| GB that peers received | 1.69, 1.69, 1.70 | 1.63, 1.63, 1.64 | 0.96 |
| the worst peer's peak MB | 52, 53, 52 | 52, 51, 52 | 1.00 |
| seconds that the threads waited for other tenants | 0, 1, 56 | 0, 55, 72 | |

**No gain in time is shown:** each new median lies within the release's range. The release copied 351 to 714 MB on one seed, and the meter divides all that peers do by that. The last three runs were disturbed, and two of them were the new program's.
Every load left 8.64 copies of a bundle. `young`, `gateway` and `peers` were not run.

## Earlier, beside the fifth release

These were the performance page's figures, and [large-tables](large-tables.md#beside-the-fifth-release) has their method. *Measured* is of two builds from after `a598475b`, whose work is in `1f05e1b9`. A must with × is a ratio to `a7c9ab9f`, and misses are bold.

| the wait, among 500 peers | must | measured | `a7c9ab9f` | floor |
| --- | --- | --- | --- | --- |
| warm, in a young network | 1× / 0.75× | 159/377, none, 166/361 | 179/625, 167/585, 173/529 | 91/154 |
| a first request there | 1× | 244/631, none, 246/497 | 288/833, 253/718, 262/762 | p99 285 |
| warm, after 120 s to settle | 1× / 0.9× | 162/423, none, 166/340 | 176/1,514, 165/426, 172/394 | 91/154 |

| | must | measured | `a7c9ab9f` | floor |
| --- | --- | --- | --- | --- |
| a gateway's ms for an uncached trace | 0.75× | **1.8, 2.0, 2.4** | 1.9, 1.8, 2.7 | 0.6 |
| peers' ms for that trace | | 0.7, 0.8, 0.9 | 0.9, 0.8, 1.2 | 0.4 |
| peers' ms for a light client's trace | 0.7× | 1.9, **4.4**, 1.4 | 4.3, 3.1, 2.8 | 0.7 |
| for its first | 0.5× | 7.8, **11.6, 9.0** | 16.6, 12.3, 16.6 | |
| peers' ms for a repaired MB | 0.7× | **77, 87, 93** | 63, 66, 122 | 6, plus replay |
| seconds to load 1,000 blocks onto 20 peers | 0.8× | **57, 59, 82** | 70, 55, 75 | 33 |
| an idle peer, 6 minutes after a load: % of a core | 1× | **0.41, 0.43, 0.38** | 0.22, 0.23, 0.25 | 0.04 |
| its kbit/s | 1× | **21, 26**, 19 | 17, 18, 20 | |
| the worst of 500 settled peers' peak MB | 64, [on many machines](../docs/scale.md) | 63, none, 64 | 51, 49, 53 | |

The load's "seconds" match the CPU-seconds above, and were probably those. A light client's two rows subtract the idle rate, which flatters the newer builds.

| | must | measured | `a7c9ab9f` |
| --- | --- | --- | --- |
| goodput at that rate, % | 90 | 99, 101, 108 | 92, 97, 83 |
| at 3 times | 90 | 99, 94, 107 | 89, 82, 82 |
| at 10 times | 90 | **88, 89, 81** | 102, 86, 79 |
| requests there that took over 8 s | none | none | 28 to 32% |
| seconds from a stall of all peers to prompt answers | 5 | 2.4, 2.8, 2.6 | 1.9, 2.6, 1.9 |
