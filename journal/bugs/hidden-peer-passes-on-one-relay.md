# A hidden peer passed on the word of one relay

**Found by** the project's own records: `TestTheOnlyCopiesComeOutFromBehindRouters` failed once in 400 runs.

**Cause.** [The first look](../routers.md) blamed a peer that has called every public host. A log of 547 starts showed two passes, and in both it had reached none. Its only relays were one or two other hidden peers,
which knew no stranger. Each of the five rounds tried one new relay, and each of those was hidden too, and silent.

**Fix.** A round in which a relay is silent puts the pass off by one, up to 16. No hidden peer passed in 575 starts. That is too few to prove much, at the old rate.
A peer that has really called every host of its network still passes.

**Test.** `TestSilentRelaysPutAPassOffButNotForEver`, in `internal/overlay/reach`.

**Cost.** In a network with no strangers, each known peer that is dead delays a start by a round, under 3 s, and all of them by 11 rounds at most.

**Tried later.** From a peer's machine, `status` counts a hidden peer that has passed. A census that also asked dialers was run about 470 times. No hidden peer passed its own check in any, so that showed nothing, and it was not kept.
It could hardly help: the dialers are the very hosts that such a peer has called.
