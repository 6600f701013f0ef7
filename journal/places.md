# Measuring where peers are

**Decision.** Each peer fits its own network coordinates to 32 landmarks, in rough steps and then robust ones that cool. Its home slice passes its hint on.
[The protocol](../docs/protocol/routing.md#places) has the rules.

## The problem

Clients should ask a few near holders, and mirrors should lie near clients. Both need a place for every peer in every table, with no list of regions, no leader, and a fifth of peers lying.

## The fit

These runs have 400 peers and no network: round trips come from the lab's models, and a fifth claim the place of one honest peer, wherever it goes. Two seeds on `wan`, one on `cities`.

| step | median error, `wan` / `cities` | peers still moving in the last pass |
| --- | --- | --- |
| 24 random landmarks, Cauchy's loss, a fixed bar for moving | 2% / 11% | 8 to 13% on `wan` |
| height at most 0.6 of the shortest round trip | the same; pairs wrongly near fell from 4% to 0 | the same |
| 8 near landmarks too, and half the bar | 2 to 3% / 10%; the worst tenth on `cities` fell from 34% to 27% | 16 to 24% |
| the bar rises with each step | 3% / 10% | 0 on `wan`, 0.5% on `cities` |

Liars who follow the others drag a frame along for ever, unless it cools.

**The median hid a bad fault.** In a lab run one site lay beside another that is 300 ms away, and the p99 was 600 ms in place of 320. Counting frames in which
the round trips between some two sites are out by over 30%, 57 of 100 seeds were wrong. A site's own peers hold it in place, and what tells against it looks like lies.

| remedy | wrong frames |
| --- | --- |
| annealing only once a peer's typical sample fits badly | 30 to 46 of 100. It seldom began: frames grow peer by peer, and each fits most samples |
| leaving out the peer's own site in rough steps | 5 of 60, but sites fell apart |
| **four rough steps at every start**, from 100 ms of tolerance to 25, with two random starts | 0 of 100 without liars, and 5 of 100 with them |

## Spreading

`go test ./internal/routing -run TheirPlaces/lan -v -args -placed 1500` starts peers on `lan`, a fifth of them sly, and switches to `wan`. One run each, before the rough steps:

| a changed hint is taken | hints right after 30 s, 60 s, 120 s | routing's upkeep in the second minute | false places marked |
| --- | --- | --- | --- |
| from one source, if an eighth at most have changed | 90%, 91%, 90% | 62 kbit/s | 50% |
| **only if a second source agrees** | 92%, 99.7%, 99.7% | 16 kbit/s | 7% |

In the first, small lies passed from table to table, and the changes kept every peer copying whole tables. The second loses most marks of false places: a liar
in one site who claims another looks right from a third, so those who can tell are outvoted. Clients' own experience has to catch those. Failed audits spread more slowly too: in one
run 74 of 100 peers knew after two minutes, in place of 99. No whole network over 1,500 peers was run from scratch.

## Hints that were not true

The lab now logs how true the hints in some tables are. The first figures, at 160 to 200 peers, were far worse than the tests of routing alone had suggested.

| | before, after a load | before, a minute after a head start | now, after a load, 500 peers |
| --- | --- | --- | --- |
| `deny` peers that pass for sound | 55% | 92% | 0 |
| `stall` | 32% | 16% | 0 |
| `drip` | 17% | 26% | 0 |
| `misroute`, of which the 40% in `eu` are where they say | 77% | 62% | 43% |

**Liars.** A dozen peers audit each one, and its home slice has 32 to 64. Its other neighbours cleared the mark because they had found nothing themselves. With them abstaining, and the home slice copied
every round, a mark still reached only 35 tables of 100 in two minutes: a change needs two sources that agree, and a minority seldom supplies both. Believing one source would let `sly` peers mark anyone.
So a member that hears two stories now asks the peers next to the accused, and 99 of 100 know.

**Lines.** A peer on 10 Mbit/s went on offering a gigabit, and lost 100 packets of a reply in its own queue. There were four faults:

- A reply that came as fast as it was paid for confirmed the old estimate, however slow that was.
- It took five slow reports of six to lower the estimate.
- A reply that overflowed counted as having kept up, since its repeats stretched the time of sending.
- The caller's speed included its wait for those repeats, and so was 4 Mbit/s.

Two replies now correct it. A line of 100 Mbit/s reads as about 50, which is what clients take in. Together with the marks this took the p99 of one seed from 419 to 358 ms; they were not run apart.
After a load in the lab every hint is still too high, since no line has had a limit: 87% are after 30 s of traffic, and 27% after 90 s. Peers do not probe their lines, and learn them only by serving.

**Copies.** On 40 one-core machines, 1,600 peers went on copying whole tables because queues moved hints, and the copies made the queues. Such copies now have a budget. That has not been tried on those machines.

## Tables that emptied

When a whole network started at once, sources that knew few peers were believed, and full tables fell to half within 2 s. Repair then made 15 copies. A copy that drops many
peers is now tried by pinging three of them.
