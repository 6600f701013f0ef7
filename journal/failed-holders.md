# When the first holders fail

**Decision.** Peers fail by the list: a liar's accomplices, a site's dead, or mirrors that are false or not yet filled. So once a read has failed, a search reads
the next holder unseen, and keeps one peer of each list reading. [The rules](../docs/protocol/reading.md#how-the-parts-are-shared-out).

## How it was found

Each call and answer of the slow traces was logged beside the truth about the peer. Ideas were ranked in the model, and the lab gave the figures.

    cd experiments && go run ./readpath -peers 2000 -clients 1500     # and -dead 0.2, or -sly

The model's p99 moves by about 3 ms between runs, and by 10 with `-dead` or `-sly`. The lab's moves by 15 after a mass death. For false and deleted mirrors, the model was patched to behave like the lab's `mirror_fault`.

| case | what the traces showed |
| --- | --- |
| a fifth of the hosts die | When all near holders were silent, the client doubted its line and only probed the far ones. That cost a second far round trip. It also sent a paid read to a peer whose probe was already late |
| a first request | The root file's peers were tried 3, 2, 4 and 7 at a time, so the nearest was asked up to 235 ms late. The place was not fitted anew after the first near answer, so a holder 64 ms away was ranked at 222. A guide that had the locator sent the way, and not the block's holders |
| a first request among `sly` liars | One of them named 13 accomplices, whose offers were all tried before an honest holder's. The guides were drawn from the same 13 |
| false mirrors | Up to four near ones were tried in turn |
| no read was passed on after all peers restarted | They settled on a new frame of places, and clients' tables were in the old one |

## What each change gains

In the model, one run each. Each row has that change alone switched, unless it says otherwise.

| change | measure | without | with | kept |
| --- | --- | --- | --- | --- |
| read the next likely holder unseen, while such reads cover the parts twice at most | p99, `-dead 0.2` | 400 | 386 | yes |
| | the same in the lab, seed 15, with two of the rows that were dropped | 471 | 431 | |
| ask 16 more of the root file's peers at once; fit the place at a nearer answer; a guide gives the onward list | first request, p99 | 473 | 433 | yes |
| keep one peer of each told list reading, and ask the root file's peers once an offer is not kept | first request, p99, `-sly` | 1,618 | 686 | yes |
| keep a durable holder reading, from the first failed read | p99, false mirrors | 633 | 536 | yes |
| the same from the second failure | | 633 | 577 | no |
| and from the start, if the locator's mirror was passed over | p99, mirrors deleted; false; `-dead 0.2` | 576; 537; 382 | 525; 503; 374 | yes |
| and ask more at once after that | the same | 525; 503; 374 | 509; 510; 373 | no: within the noise |
| an eager read is overdue 12 ms sooner, once its standby has answered | p99, seeds 1 and 2 | 271, 276 | 269, 272 | yes, for 3 KB a trace |
| race two holders for short parts from a round trip of 65 ms, not 100 | the same | 271, 276 | 265, 272 | no: 7 KB down and 4 up |
| let bids foresee the pull after a first flight; never move parts for more than the line has shown | p99; `-dead 0.2` | 271; 376 | 271; 376 | no |

A peer now keeps its place and uplink on its disk. Without that file, 16 of 16 peers moved in `TestPlacesAndUplinksOutlastARestartOfAllPeers`.
With it, the outside check's `distant` passes the probe that it had failed, on the same seed.

A flaky test then showed an older fault: a reply that had used up its paid flight, and was waiting for its pull, counted as stalled. Its sender was begrudged, and two others were asked.
Mending that changed none of the model's figures.

## What failed

**Doubt that spreads along a list.** My first cure for `sly` ranked each bid by the let-downs of the best list that named its peer. It gave 1,641 ms, against 1,486 without it. Each new liar's list began with a clean record,
and the liars who were asked for a referral supplied more of them. Taking the lists in parallel needs no record.

**Wrong guess.** I took the restart for lost tokens, or for uplinks that had to be measured again. Tokens are kept again at the first call, and uplinks were back within two minutes.

## On new seeds

Seeds 21 to 23 were the first check, at `1425406`. They met every must, but false mirrors gave 664, 586 and 541 ms, where the first release had 551 on seed 21 and 522 on seed 23. That led to the rows on durable holders.
[The figures](fifth-release.md#simulated) are of seeds 31 to 33, at `7830d0b`, but for the run of 20,000 peers, which came before those rows. On the earlier seeds the warm p99 was 304, 263 and 262,
and 426, 380 and 411 after a mass death.

| aim that is missed | the slowest 1%, by the lab's causes |
| --- | --- |
| new clients' p50 and p99 | The median is two round trips of 52 ms and 35 ms of transfer. Three quarters of the slowest are in `asia` |
| `cities` | 82 of 137 had no near holder of the bundle or of the locator: five mirrors do not cover 32 cities |
| `sly` | On seed 31, all 46 had an honest near holder, and asked others first. On seed 32, 37 of 46 had none: the liars' claims keep honest mirrors out |
| mobile clients | 51 of 137 lost a packet, and 40 had no near holder |
| a mass death | 101 of 235 had no near holder left, and 96 asked a liar or a dead peer first |

## What is left

The slowest 1% are still mostly clients in `asia` whose first holder has left or lies, and whose other near holders send at 10 Mbit/s. That is three round trips of 80 ms and a slow transfer.
On seed 15, where one fast host there leaves early, the p99 stayed at 311 to 316 ms through all of the above.

The dead are the part that could be cured. A peer stays in its neighbours' tables for 90 s, in other tables for minutes, and in a client's for up to 20 more.
Deaths would have to be spread at once, and the locator's holder would have to pass them on. That was not built.

## Three more seeds

At `3d25f8b`, seeds 41 to 43 met every must but one. [fifth-release.md](fifth-release.md#simulated) has them. Seeds 31 to 33 had given 381, 327 and 413 ms after a mass death, and these gave **570, 456** and 316.
`eaef0ae` gives 570 on seed 41 too, so it is the seed and not a change. There, 73 of the slowest 80 had no near holder of the bundle left, and spent 359 ms in finding a far one, against 52 in the median.
Mirrors had not been replaced within those 30 s. No cure was tried. The hot transaction's row leaves out seed 33, which draws an empty block.

Seed 42 ends with an item at 4 honest copies in every variant, also 60 s after the traffic, and `sly` runs end at 3 or 4. The head start places copies without regard to liars. That was not traced.

With tight disks, seed 33 gives a p99 of 797 ms, and 818 on a second run, against the first release's 564 on the same requests. That is over the limit of a fifth more. `eaef0ae` gives 786, and I could not repeat an earlier 584.
Its slowest 1% had no near holder, and then waited 290 to 340 ms for a first byte. The cause is not known.

## On real processes, twice

Both timings are of 500 processes, in turns with the first release, by [the same method](fifth-release.md#on-real-processes).

| warm p50 / p99, ms | ours | the first release |
| --- | --- | --- |
| seeds 7201 to 7203, before this round's work on overload and repair | 159 / 309, 157 / 310, 151 / 294 | 205 / 481, 205 / 504, 203 / 547 |
| seeds 7301 to 7303, `3d25f8b` | 158 / **342**, 150 / **338**, 156 / **976** | 213 / 620, 211 / 652, 206 / 536 |

In the second, the host kept the machine's threads waiting for 150 to 1,170 s in each run, and the release was slower too. The lab found its own packets up to 32, 16 and 64 ms late at p99.
That may explain the 976, but its wait for the host was not the longest of the three. It was not run again, so a fault of ours is not ruled out.
