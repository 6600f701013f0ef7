# Three legs for every warm client

**Decision.** Every client sends a warrant. A notary's certificate lets the pusher send at once, and a challenge is the fallback. One signature is enough.
Enlisting is deleted.

**Reversed.** [Certificates are deleted too](bugs/stolen-notary-key.md). Warrants and the challenge stay.

## The problem

Since [padding was restricted](bugs/padding-to-a-third-address.md), a trace took six one-way legs: two each for the locator, a token and the bundle. A client asks once in 20 s, so it has almost never met the holder.
[Enlisting](warrants.md) gave three legs, but at 20,000 peers only after an hour.

## What each step gains

Times are p50 / p99 in ms, from one run each, on the seeds that I tuned on. Two runs of one build differ by about 10 ms at the p99.
*Lab* is the whole product, simulated: 200 peers, seed 41, a head start of 100 s. *Model* is `experiments/readpath -clients 600`, with 20,000 peers.

| step | lab | model | model, no mirrors | notes |
| --- | --- | --- | --- | --- |
| the third release | 161 / 302 | | | 8.3 peers asked, 149 KB; first request 260 / 422 |
| the commit before these steps | 161 / 301 | 184 / 330 | | |
| 1. the challenge | | 158 / 310 | 171 / 563 | |
| 1, and any holder pushes if no near, fast one can | 139 / 289 | 157 / 310 | 168 / 518 | |
| 2. the challenge, and the best holder pushes | 138 / 277 | 154 / 305 | 165 / 519 | the lab's run also sent warrants from an unsure place |
| 3. all of the root file's peers at once, on the row before 2 | 138 / 271 | | | first request from 261 / 439 to 239 / 380; but 9.1 asked |
| 4. a root peer that is only far has not failed, with 1 to 3 | 136 / 268 | | | 6.9 asked |
| certificates, on 1 and 2 | 106 / 240 | 100 / 265 | 109 / 419 | first request 224 / 391; 164 KB |
| all, with late echoes | 104 / 234 | | | first request 208 / 340; 6.8 asked; 162 KB. Warrants from an unsure place too |
| the floor, computed for 20,000 peers | | 91 / 154 | 97 / 247 | three legs through the best live, honest holders, with no loss |

Step 4 was a surprise. A root peer's round trip is a guess, so far ones were written off, and a client that has seen failures asks up to six holders.

The median is 9 ms from the floor, and the p99 over 100. In the lab's slowest 1% on seed 9101, the transfer takes 158 ms of 340, for 642 KB. Of those 38 traces, 21 lost a packet and 12 asked a liar or a dead peer.
[fifth-release.md](fifth-release.md) has the figures on new seeds, and on real processes.

## Certificates, a quorum, or greeting

The model, with seed 9101 and 300 clients that trace nine times. Packets and bytes are all that one client sends.

| design | warm | first request | packets; KB | for 40,000 clients, computed |
| --- | --- | --- | --- | --- |
| the third release | 183 / 338 | 262 / 434 | 210; 78 | |
| no notaries | 152 / 293 | 258 / 423 | 199; 86 | |
| [paced greeting](../experiments/variants/greeting.patch) | 100 / 274 | 254 / 421 | 5,499; 362 | each greets about 2,650 peers, and opens as many flows in its router. That is 106 million calls, or 5,300 for the mean peer, again every 8 hours and for every new address |
| **one notary's signature** | 99 / 249 | 223 / 408 | 214; 95 | three calls in 20 minutes each, so 100 a second for all notaries. Two signature checks for a read, and 69 bytes |
| two notaries' signatures | 99 / 247 | 241 / 419 | 199; 94 | three checks, 138 bytes, and 211 named blobs in place of 228. This run had no late echoes |

Greeting needs no trusted party, but it reaches only near, fast peers, does nothing for a first request, and sends 25 times the packets.

A quorum costs warm traces nothing, and a first request 18 ms, since it waits for the second nearest notary. It would make one stolen key worthless. But one operator runs all the notaries,
so their keys tend to go together, and the budget must hold against all of them anyway. So one signature stays.

## What reaches a third address

From the tests, on the simulated network. The forger sees nothing of what it draws.

| abuse | sent | drawn |
| --- | --- | --- |
| a certified ask, replayed to 20 peers from another host, as another call, with another request or key, or 3 minutes late | 200 packets, 246 KB | 600 packets, 509 KB: what any ask draws |
| the same unchanged, in its client's name | the same | 787 packets, 738 KB: one flight more, from the peer that it was for |
| a carried warrant, for another host | 400 passes, 120 KB | 400 challenges, 20 KB |
| the same unchanged, to all 40 peers and for two ports | the same | 105 KB at its own host: one copy, and challenges |
| a client that has left an address, with a new certificate for each of 50 calls | 100 packets, 63 KB | 337 packets, 357 KB: one flight |
| a notary that certifies a third address for an honest client | 30 traces | nothing |
| a stolen key, one victim, and one block's warrants to 40 peers | 800 passes, 236 KB | 938 packets, 210 KB |
| a stolen key, 200 victims and one peer, for 10 minutes | 400 packets, 251 KB | 3,473 packets, 4.0 MB |

The last row is the price of certificates. A thief can draw 256 KB for one host from each peer, once: 5 GB from 20,000. Over many hosts it can sustain 4.3 KB/s a peer, or 85 MB/s in all.
Only a root file without that key stops it. The challenge also lets anyone have a peer send 51 bytes to a public address, without forging one, for at least three times as many.

## What failed, and wrong guesses

- **Carriers disagree.** Another pusher's retry, under the same call ID, ended the call as "wrong peer". A warranted call now takes packets only from the address called.
- **A carrier could draw a copy from every holder,** which certificates would have made general. A pusher now checks its own rank. Allowing no better holder sent 155 KB a trace in the lab, and allowing one 162, at the same wait.
  One stays, since the best may be the carrier itself.
- **A holder's table lacks itself,** so as a carrier it named the ninth peer, which has nothing. Hence `way.Others`.
- **I thought that honest flights are always echoed.** A client that races holders closes the slower call before any packet comes, and those flights drained the budget: 107 / 250, against 102 / 240 with no budget.
  Clients now echo such replies late, which gives back about half of the wasted bytes. About 8% of passes still meet an empty budget in the lab, whose peers have five times the design's load and whose misrouters replay every warrant.
- **Refilling the budget from echoed traffic** would need no clock. But a thief could earn budget by calling from its own address, so there would be no fixed bound. Not built.
- Sending warrants before the client is sure of its place showed no gain that stood out from the noise, and is left out.

## What is left

- Peers send 11 to 22% more bytes for a trace. The liars' replays are part of that, and were not measured apart.
- Without notaries, a client that has run for an hour no longer reaches three legs at holders that it has never met. Enlisting gave it 100 ms, and the challenge gives about 150. Kept tokens stay, for busy clients.
- A command that ends before the nearest notary has answered saves no certificate. So notaries belong on each continent.
- With no mirrors, the p99 misses its must.
