# Bets on near peers

**Decision.** Where its likely holders are far, a client also probes up to two near peers that are due a copy, though no hint says that they have it.
Renewing its table after many deaths gained in the model, but not on a hundred machines, and was [taken back](#on-a-hundred-machines).

## What the slowest 1% were

These are the 55,931 traces by hash in the calm second minute of [the run on 500 machines](full-size.md), without the five machines that collapsed. They had 210 / 772 ms at p50 / p99.

- **86% of the slowest 1% had a client whose own machine was over 30 ms late.** Seven machines made two thirds of them. Without such requests the p99 is 575.
- Of the slowest 1% that are then left, 92% were in `asia` or `south`.

| clients on time, p50 / p99 ms | in all | locator | until a holder answers | transfer |
| --- | --- | --- | --- | --- |
| `eu` | 158 / 383 | 48 / 134 | 50 / 154 | 22 / 158 |
| `na` | 198 / 438 | 64 / 158 | 68 / 181 | 21 / 165 |
| `asia` | 262 / 661 | 86 / 276 | 122 / 344 | 22 / 211 |
| `south` | 353 / 743 | 148 / 258 | 152 / 330 | 22 / 239 |

The records do not say whom a client met. So the simulated lab ran 300 peers with a fifth liars, churn and no mirrors, and 500 clients that ask once in 20 s. It gave 132 / 348 ms.
Of its slowest 34, 17 had no near holder of the bundle or the locator, 7 had lost a packet, and **10 had a near holder that was not asked first.** The lab gives each the first cause that fits, and none was left to a liar or a dead peer.
A peer's hint lists its spare copies only once 15 in 16 are made, and never during a backfill. Its mirrors wait for three in four. On many machines that work takes minutes or never ends.

## What each change gains

`experiments/readpath -peers 2000 -clients 400 -traces 12 -mirrors=false -busy`, on two seeds that I did not tune on. Each cell is one run of 4,000 or 4,400 traces: p50 / p90 / p99 in ms, and the peers asked.

| the network | seed | before | after |
| --- | --- | --- | --- |
| spare copies are made, and not listed | 31 | 175 / 322 / 464; 6.1 | 170 / 266 / 417; 6.9 |
| | 32 | 171 / 329 / 486; 5.8 | 167 / 269 / 431; 6.6 |
| half of them are made | 31 | 176 / 320 / 462; 6.1 | 173 / 287 / 436; 7.0 |
| | 32 | 172 / 327 / 486; 5.8 | 169 / 286 / 460; 6.6 |
| the same, in the ten traces after a quarter of the hosts die | 31 | 193 / 346 / 534; 9.4 | 176 / 297 / 472; 9.2 |
| | 32 | 197 / 363 / 604; 10.0 | 175 / 301 / 486; 9.7 |
| with mirrors, all listed | 31 | 161 / 232 / 301; 6.1 | 161 / 233 / 301; 6.2 |
| | 32 | 159 / 228 / 304; 5.8 | 159 / 230 / 305; 6.1 |

A bet is a probe, so it costs one packet each way. Its offer brings a token, and so a read from it starts as soon as one after a knock would. It takes no place in the search's window, and its denial widens nothing.
The deaths' rows also have the renewal: a silent peer has its slice renewed, and a slice that has changed by an eighth has all the others renewed. On seed 1, bets alone gave 191 / 330 / 517 there, and renewing the table made that 176 / 303 / 473. With no deaths, renewing changed nothing.
The model's peers notice the deaths at once. Real ones take a minute or two, and a client that renews before then only copies a slice for nothing.

## On a hundred machines

One hard tenth ran before these changes, and one with them. The second also had faster repair, other ways to copy tables, and [the fix for slow machines](bugs/full-cores-refuse-new-clients.md), so nothing here is one change's alone.

| warm traces by hash | before | after |
| --- | --- | --- |
| calm: p50 / p99 of those whose machine was on time | 188 / 508 | 184 / 452 |
| after the second wave of deaths: the same | 208 / 627 | 217 / 706 |
| after the third: the same | 225 / 664 | 234 / 772 |
| and calls; addresses that the client sent to; KB received | 14.8; 15.2; 186 | 16.7; 34.8; 238 |

A usual tenth with the same changes had 196 / 576 outside its partition. In its calm minute the p90 in `asia` was 338, where the first hard tenth had 437.

**The renewal saved no calls there, and clients sent to twice as many addresses.** My guess, which was not traced: real peers' tables disagree for minutes after deaths, so clients copied again and again, and each source's token earned them more meetings.
The model's peers share one table, and could not show that. It is [a patch](../experiments/readpath/renew-table.patch) now. Whether the addresses fall again without it has yet to be seen.

## What lost

These are on seed 1.

| idea | result |
| --- | --- |
| bets only where no likely holder is near | 0.6 fewer peers asked, but 11 to 12 ms more at the p90, and 5 to 14 at the p99. A lone near holder is often slow, or a liar |
| after deaths, the locator's holder has a newer table, so its three picks go first | 188 / 519 against 191 / 517 |
| only the silent peer's slice is renewed | 181 / 498 |
| the other slices follow one for each fetch | 179 / 482, and 11.3 peers asked against 9.4 |

**A wrong guess.** My first bets counted the near holders that a locator's holder had named. A liar could then name false ones, and the client would bet on nobody. A test of lying carriers showed it.

## What stands in the way

- **The typical trace is five one-way legs and its bytes.** In the model that floor is 143 ms, against 162 measured. No leg can overlap another, since a stranger may send nothing before its token has come back.
- **The p99 is a client with no near holder.** A stranger's floor is then about 400 ms, and the model has 420 to 460. With mirrors it has 280 to 300. So the aim of 400 needs mirrors, and no planner reaches it.
  A near carrier that had met the far holder could fetch for the client, which saves about 65 ms on paper. It would have a peer carry 150 KB for any stranger, and was not built.
- **The client's processor.** On the clusters a request costs its machine 11 to 15 ms, first ones included. Verifying has 15 to 19% of that, Go's scheduler 10 to 14%, the lab's emulation of the network 15%,
  the planner's steps and calls 10%, and key agreements 4%. Among 10,000 peers, copying the table has 9%. Nothing there would halve it, so it was left.
