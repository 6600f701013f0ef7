# When a refusal blames the proofs

**Decision.** `invalid_proof` needs both lies and a network that answers. Silence outranks a lone liar, and old bans, unless those have left hardly anyone to ask.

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

## When nearly everyone is banned

That rule had a cost. With seven liars banned and one peer dead, the second request was `unavailable`, so only the first refusal named a wrong root file.
A client may not ask a banned peer, so it cannot learn whether that is alive.

| option | why not |
| --- | --- |
| trust bans that are recent | a network can die a moment after a lie, as it does in the third case's test |
| count only lies in history proofs | junk peers tell those too |
| **blame the proofs if nobody answers, and three peers are banned for each that is left to ask** | |

In the first two cases somebody answers, and in the third at most half of the peers were banned. Banned bootstrap entries count, since a client with a wrong root file may never get a table.

## What it costs

- An unknown hash waits out its deadline and is `unavailable` if half of its nearest peers are silent. [That is now rare where they are alive](unknown-hashes.md).
- A dead network of which the client had banned three quarters gives `invalid_proof`. A wrong root file gives `unavailable` if over a quarter of the peers are dead and the rest are banned.

## Open: no time left for the checkpoint

After `f6ae444`, the outside check's `surface` part failed once in eight runs (`-mode short`, seed 518669431). On a half-dishonest devnet, block 0xffff was refused as
`unavailable` ("the newest checkpoint: no peer answered"), where `too_recent` is right.

From reading `light.Client.Replay`, and not reproduced: a block past the checkpoint is searched for first, and the checkpoint is asked for only once that has said "not found".
If the search says so only at the deadline, no time is left to ask. The likely mend is to ask for the checkpoint beside a search that has lasted a second. It is not built.
