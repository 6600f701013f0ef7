# When a refusal blames the proofs

**Decision.** `invalid_proof` needs both lies and a network that answers. Silence outranks a lone liar, and old bans.

## The problem

That reason sends the user to the root file. It was given three times where the root file was right:

| seen in | case | count | since |
| --- | --- | --- | --- |
| the outside check | an unknown hash, with three liars; most of its nearest peers were probably silent | one probe, and none of 1,240 tries after | `67a9978` |
| [a partition of 100 machines](small-machines.md#the-last-runs) | a stored block whose holders were out of reach, while a junk peer was not | 26 of 97 refusals | `0109fca` |
| [the outside check](outside-check.md) | a dead network, and a client with old bans | 29 of 40 blocks | `901e1f0` |

The first fix covered only hashes, and I took it for the whole kind. The three are one mistake: the verdict weighed lies without asking who had been heard.

## Options

Only the last was built, so the others have no figures.

| option | why not |
| --- | --- |
| disregard silent peers that no answer names | a partition's side soon stops naming the other, so real transactions would be `not_found` |
| say `not_found` if most of the widest round denies | the same, for a locator whose holders are all away |
| **say `unavailable` unless most of the nearest deny, or half of the holders are banned and someone answers** | |

## What it costs

- An unknown hash waits out its deadline and is `unavailable` if half of its nearest peers are silent. One probe of the outside check wants `not_found`, and can fail on that.
- With every live peer banned and one dead, the second request is `unavailable`, where it was `invalid_proof`. A reader showed that with seven liars. So a wrong root file in a
  tiny network is named only by the first refusal. The client cannot tell that case from old bans and a dead network.
