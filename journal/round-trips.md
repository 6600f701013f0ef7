# The round trips of a far client

## The problem

After [racing](racing.md), three round trips (locator, probe, read) were about 500 of the 640 ms of the slowest 1% of warm traces.
Those are clients with no holder in their region. Taking one stage out of each recorded request shows what there is to gain:

| p50 / p99 in ms, if | real processes | simulated, seed 11 |
| --- | --- | --- |
| nothing changes | 211 / 611 | 199 / 588 |
| the probe took no time | 153 / 464 | 143 / 447 |
| the locator took 75 ms at most | 208 / 534 | 197 / 533 |
| every round trip took 75 ms at most | 207 / 458 | 197 / 441 |

A design had to keep congestion control, the limit on amplification and the proof of who sent what. It could not rely on the
client having met a holder before.

## What was built

- **Regional copies.** A peer among a shard's nearest 24 hosts also holds it, if no sound holder is within 90 ms. Remote clients probe 24 hosts.
- **A paid first flight.** If all likely holders are far, the client reads from the nearest at once, and pads the read to a third of the reply.
- **Introductions.** The locator's holders send notes to the bundle's, who send their offers and tokens
  straight to the client. This was the product from `e7275f3` until [paid flights](paid-flights.md) replaced it.

The first two are `regional-copies.patch` and `paid-flight.patch` in `experiments/variants`, and cut corners in their own favour.
Both get round trips from the simulator. Regional holders know who is sound, and read from another's store, so nothing is copied
or audited. The paid flight is handed the holder's key and token, and does not pay for spare pieces.

Not built: an address vouched for by the locator's holder, since any peer could then aim a whole bundle at anyone.

## Figures

`lab generate --peers 200 --blocks 400 --clients 2000 --rate 200 --duration 70s`, with `settle_s` 1, simulated on `c468f1c` with
`count.patch`. The last row is on `17f0737`. Each cell is one run of seed 11 and one of seed 12. Counts are for each request, and
include upkeep. Two runs of the old design on seed 11 gave a p99 of 591 and 588.

| design | p50 ms | p99 ms | calls | datagrams that peers send | and receive | KB that peers send | KB that the client sends | upkeep, kbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 198, 207 | 588, 616 | 36, 38 | 181, 201 | 67, 70 | 178, 201 | 16, 17 | 175, 200 |
| regional copies | 196, 203 | 519, 502 | 49, 53 | 196, 225 | 87, 98 | 182, 215 | 21, 23 | 216, 288 |
| paid flight | 199, 207 | 553, 584 | 36, 38 | 180, 198 | 69, 71 | 176, 198 | 19, 22 | 169, 164 |
| 8 notes, all clients (seed 11) | 177 | 499 | 36 | 257 | 122 | 206 | 23 | 252 |
| 8 notes, remote clients | 192, 206 | 497, 529 | 36, 38 | 215, 232 | 89, 88 | 196, 219 | 19, 20 | 219, 230 |
| **4 notes, remote clients** | 193, 206 | **513, 545** | 36, 38 | 206, 224 | 80, 80 | 195, 218 | 19, 20 | 212, 210 |

Regional copies add 0.53 and 0.72 copies to 8, or 7% and 9% of storage. The others add none. The lab counts all bytes between
peers as upkeep, so that column includes notes and the filling of caches.

The chosen design against the product before it, in other settings:

| run | p50 ms | p99 ms | change of p99 | a peer's CPU, % of a core | upkeep, kbit/s |
| --- | --- | --- | --- | --- | --- |
| simulated, 20,000 peers with `static`, no churn, seed 14 | 209 → 203 | 583 → 508 | −13% | | |
| simulated as above, seed 21, not used in tuning | 211 → 205 | 527 → 487 | −8% | | 235 → 282 |
| the same with `--variant hot` for 40 s, seed 22 | 205 → 199 | 577 → 521 | −10% | | 394 → 405 |
| real processes, seed 15 | 229 → 215 | 592 → 532 | −10% | 0.83 → 0.96 | 250 → 308 |
| real processes, seed 16, both overloaded | 206 → 204 | 536 → 664 | +24% | 0.85 → 1.00 | 203 → 232 |
| seed 16 again | 205 → 193 | 527 → 482 | −9% | 0.83 → 0.99 | 221 → 242 |

Seeds 21 and 22 compare `6ebba87` with `e7275f3`; the rest are on `17f0737`. The hot transaction's own p99 stayed at 500 ms.
Real runs had 100 peers, 100 blocks, 1,000 clients and 100 requests a second for 50 s, with no churn, old and new side by side on a busy machine.
In the worse run, 53 of the 71 traces over 550 ms fell in three seconds in which the lab sent requests up to 180 ms late.

With a hundredth of the requests a peer used 0.25% of a core. Net of that, a trace costs peers 22 to 28% more CPU.

## Why introductions

- They take about a tenth off the p99, in a large network as in a small one, and store nothing. When they fail, the probes do the work as before.
- Regional copies gained more, 12% and 19%, but with knowledge that peers do not have. They would need round trips between
  holders, which a liar can stretch, in the rule that decides where data is safe. They also add over a third to the calls.
- The paid flight gained 5 to 6%, even with a perfect hint. I think that is because it bets on one holder, and a sixth of holders do not deliver.

The price, besides CPU and 7 to 10% more bytes, is that any peer can have another send a public address as many bytes as it has sent itself.

## What failed, and wrong guesses

- With 8 notes from each holder, peers on real processes used 1.01% of a core against 0.79%: about 40% more for a trace. The
  simulation's CPU had shown 2 to 8%, since it includes the clients' replays and no system calls. Half of the notes keep most of the gain.
- The paid flight first guessed the reply at 40 KB and 1.6 KB a part, and gained nothing (583 ms). Over half of the replies were longer,
  and needed another round trip. The table has twice that guess.
- I feared that a firewall would drop offers that the client had not asked for. But the way through a third peer is seldom shorter than the
  locator's own way back, so the client's probe has left by then, and it listens for no offer sooner. No real firewall was tried.
  Behind one that gives each destination another port, introductions are lost.
