# Reading the largest blocks

**Decision.** Once a part proves very long, parts name their code, and the code comes by hash from all holders at once (`fetch/gather.go`). On a line that is full, a fetch hedges less.

## The problem

The fetch planner shares *parts* among holders, and the largest legal block was thought to be solved by that. No test read one. When one transaction loads all 500 contracts, they are one part of 12 MB.

    go test -v -run Largest ./internal/larchain/gateway

| 8 holders at 10 Mbit/s, a client at 50, in simulated time | before | after |
| --- | --- | --- |
| one transaction loads 500 contracts | refused at 7.5 s, after 29 MB | 3.3 to 3.5 s, 14 to 15 MB |
| ten load them, and fill the block with gas | 6.9 s, 26 MB (with less gas) | 3.6 to 3.7 s, 17 to 19 MB |

The client's line needs 2 s for the code alone.

## The options

| option | outcome |
| --- | --- |
| ranges of a part's bytes from several holders | not built. A wrong part would have several senders, so nobody could be banned, and one liar in 8 would spoil it |
| always name the code | not built. It adds a round trip to most traces, and a liar could add more by naming code that nobody has |
| name it when an offer says that the item is large | not built. An offer costs a liar nothing |
| name it when a long reply has brought 256 KiB | it also fired for 2.7 MB of short parts, which need no help |
| when 256 KiB have arrived since the last whole part | one lost piece had the same effect, in 2% of such fetches |
| **when 256 KiB of one part have been read in order** | chosen |

Holders take shares of six blobs, and the last shares are asked of several, so stallers need no timer. With 4 of 8 that stall, withhold or forge, 8 MB take 3.0 to 3.7 s, against 2.3 to 2.8 with none.

Two faults of the first version: it asked only the holders of the goal's shortlist, of which a new client has none, and so took one holder's time after all. And where nobody served blobs,
each holder was asked for every share before the fetch fell back, which sometimes took past 10 s. It now ends once all have failed one, and that case takes 3.6 to 6.7 s.

A third fault showed in 4 of 24 later runs. Starting again stopped only the transfers of peers that stood as holders, so one could run on without names, and the trace was refused.
With every transfer stopped, 90 runs of 90 passed, in 3.1 to 3.8 s and 3.2 to 4.4 s.

A part that is long for its proofs, about 6 MB at most, still comes from one holder.

## Hedging on a full line

    cd experiments && go run ./auditor -seed 61

An auditor's line was 91% full, as in the first release, yet it got 27 blocks a second and not 32. A transfer that waits for its turn on the line looks stalled, so its parts were asked of a second holder.
Cells are blocks a second, and KB received for each, in one or two runs. Seeds 61 and 62 were used in tuning.

| with over 8 fetches at once | 100 ms paths, seed 61 | `wan`, seed 62 |
| --- | --- | --- |
| the first release | 31.3 to 32.0; 180 | |
| before | 26.8 to 27.7; 212 | 23.2; 229 |
| no second holder for far, short reads | 28.6; 201 | 24.1; 230 |
| that, and parts move only to finish 4 times sooner | 27.0; 214 | 25.5; 225 |
| the same, 16 times sooner | 29.2; 197 | 27.1; 205 |
| that, and parts never move | 30.8; 183 | 31.8; 173 |
| the same, only while replies queue for the line | 31.7; 180 | 31.3; 175 |
| **the same, but a transfer that has had 1 s unhindered may lose its parts** | | **31.4; 175** |

With the chosen row the line is 88% full on `wan`, start and end included, and it was 91 to 92% on the other with the row before.

The last two conditions cost nothing here. Without them a busy gateway on a fast line would have no defence against a holder that sends just fast enough not to be written off.

With 5 of 24 peers losing 12% (`-lossy 5`), the line was only 50 to 60% full, before this change and after it. [The first release](auditor-parallelism.md#taking-turns) got 32 blocks a second there, and this got 17.
With the transport never cutting its pace it got 24. Transfers from sound peers were nearly as slow as those from lossy ones (1.15 and 1.39 s), which looked as if the client held itself back. There were two causes.

| blocks a second, three clients in turn | seed 1 | seed 2 |
| --- | --- | --- |
| neither change | 17, 21, 27 | 19, 18, 24 |
| the line counts as overflowed only if most pieces come from hosts that lose some | 21, 22, 26 | 19, 27, 27 |
| a peer whose reply lost a sixteenth is asked last, also where there are no hints | 27, 27, 31 | 28, 31, 31 |
| **both** | 30, 30, 31 | 31, 31, 32 |

Letting the planner judge a call with a small window while it waited its turn gained nothing.
