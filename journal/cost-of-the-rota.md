# What it costs to keep asking

`1290f329` and `60225084` ran in turns, three times each, on 32 cores that ran nothing else. The second has the rota, the bounded breaker and the first fixes to the store.

    cd experiments && go run ./readpath -clients 200 -seed 9301    # and with -dead 0.2

| p50 / p99 in simulated ms, 20,000 modelled peers | before | after |
| --- | --- | --- |
| warm | 103 / 236, 103 / 240, 103 / 241 | 103 / 238, three times |
| a first trace | 221 / 408, 216 / 417, 217 / 417 | 219 / 417, 222 / 408, 221 / 421 |
| warm, a fifth of the hosts dead | 116 / 403, 116 / 415, 116 / 406 | 116 / 402, 117 / 407, 116 / 431 |
| a first trace, a fifth dead | 231 / 401, 230 / 422, 229 / 430 | 233 / 413, 231 / 449, 234 / 428 |

A trace asks as many peers as before: 6.3, or 7.9 among the dead.

A later build ran in turns with `1290f329` in the same way. `aimed/hot-last-copy` passed 12 runs of 12, against 11 of 12. Its median p99 was 1,327 ms against 2,054, and its worst 8,676.

At ten times capacity, `go run ./overload -limits uplinks -step 3s -clients 400` gave 208 and 223 traces a second, against 228 and 189. A third run of each was cut off.
Steps of 3 s may be too short: even the lightest load had a p99 of over 8 s, in both builds.

## With the later fixes to reads

`1290f329` and `4ed1dc35` ran in turns as above. The first run of the former was cut off.

| p50 / p99 in simulated ms | before | after |
| --- | --- | --- |
| warm | 103 / 237, 103 / 242 | 103 / 236, 103 / 238, 103 / 238 |
| a first trace | 215 / 406, 220 / 412 | 215 / 417, 214 / 412, 215 / 406 |

**Goodput in the worst overload has fallen.** These ran side by side in simulated time, on seeds 8107 and 8108. A third run of each was cut off.

    go run ./overload -limits uplinks -uplinks-capacity 300 -step 10s -clients 500 -seed 8107

| | before | after |
| --- | --- | --- |
| traces a second at 11 to 12 times capacity | 227, 220 | 162, 200 |
| share of the peak | 93, 79% | 63, 75% |
| p50 there, in s | 2.7, 2.6 | 4.2, 4.0 |
| back to normal after, in s | 7, 7 | 8, 7 |

[The cause](bugs/overload-outlasts-its-load.md) was older. The suspects were [the later start of refusals](bugs/stall-refuses-after-its-end.md), [the root peers' hedges](bugs/newcomer-rush.md), and the read of block 1 beside a late search for a hash.

## With whole traces rationed, and no certificates

`1290f329` and `f39cbfca` ran in turns on 32 cores, with the commands above. The three overloads of a build, on seeds 8107 to 8109, ran side by side in simulated time.

| | before | after |
| --- | --- | --- |
| warm p50 / p99, in simulated ms | 103 / 238, 103 / 242, 103 / 238 | **157 / 314, 157 / 319, 157 / 309** |
| a first trace | 214 / 417, 219 / 409, 215 / 415 | **263** / 426, **265** / 420, **260** / 418 |
| traces a second at 3 times capacity | 254, 260, 311 | 239, 254, 294 |
| at 10 to 13 times | 211, 260, 238 | 227, 265, 307 |
| share of the peak there | 83, 100, 76% | 95, 100, 100% |
| useful share of the uplinks there | 71, 76, 65% | 83, 85, 85% |
| p50 there, in s | 3.4, 2.8, 3.4 | 1.3, 1.2, 1.1 |
| back to normal after, in s | 8, 8, 7 | **4**, 3, 3 |

The slower traces are put down to [the end of certificates](bugs/stolen-notary-key.md): they are about what a client with none waited before. That was not bisected.
One build on one seed varies by a tenth: other runs of seed 8107 gave 197 and 227 before, and 255 after.

On 500 real processes, `1290f329` and `619faac5` ran in turns, three times each. A warm trace's p50 went from 131 to 174 ms and its p99 from 483 to 596, in the median. The load took 81, 80 and 84 s, against 80 each time; 60 s of that is a fixed rest.
Peers sent a sixth less for each trace, and the worst one took up to 6 MB more. [The manual](fifth-release.md) has every run, and the simulated cases. Without mirrors the p99 lost most: from about 425 to 577 ms.
