# A third bridge tries each peer that a team leaves out

**Decision.** No lot is settled without a peer on its owner's and deputy's word alone. The peer's ID picks a third bridge, which tries it once for all builders.
[Slices](slices.md) have replaced partners and their referees.

## The problem

A builder weighs an owner's receipts by the deputy's opinions, and samples only sets of lots in which most places are excused. Two bridges that lied together could
call a shard's honest peers failed for one lot in a hundred, and leave that lot with accomplices who pass every check. [A review](review-of-shuffle-and-certificates.md) found that by reading.
`TestATeamThatCheatsOnOneItemInAHundredLeavesNoneWithoutItsHolders` does it, and fails when the referees' check is taken out.

## Options

At full size a sixth of 20,000 peers are rightly passed over, and an owner makes about 2,100 offers. The figures are computed, except in the last row.

| option | further offers by each bridge | what is left |
| --- | --- | --- |
| more samples | as many as one likes | a team that cheats on fewer lots |
| every builder tries every excused peer | 3,300, and growing with the network | nothing |
| a builder tries excused peers until no lot lacks over three | about 250 | the 1% of shards with three honest places or fewer, and 12% if accomplices choose their keys |
| it tries excused peers that have signed for its other items | one for each peer that has filled up or died | a team that leaves those peers out of all its lots |
| the shard's holders count what they lack | none | they find the gap, and nobody honest has the item |
| **a referee for each peer** | in the model, too few to show: 2,266 in all, against 2,260 | the team, if the referees of all the honest places lie too |

With a fifth of the bridges and of the peers in one plot, that last case is one shard in 100,000. The price is a short call for each excused peer: 3,354 of a bridge's 26,500 calls at 1,000 machines.
That number does grow with the network, as the handovers do, by 3.4 for each partner.

## What it does not do

- At first it guarded only settling. [It now guards storing too](bugs/stored-on-a-teams-accomplices.md).
- A referee gives a silent peer two tries of 10 s. An honest peer that is silent through both can be left out by a lying team, [as it can by an honest bridge](bugs/outage-bears-out-a-team.md).
- A team is not dropped for a wrong excuse, since honest ones make them: a peer may have recovered. The builder supplies the peer and logs it.
- A peer that fails its team and serves its referee gets an offer from every builder. Many such peers have not been run.

**A wrong first version** shared a ruling through `sync.Once`. Its lock stops a simulated clock, so the tests hung.
