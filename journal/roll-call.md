# A node calls the roll before it leads attesters on, and an attester can leave a fork

## The roll call

A node cannot tell its folder from an old copy. After each start it proposes nothing longer than an attester has, and gives no header hashes, until a quorum's histories lie within its chain. Any earlier checkpoint shares an attester with that quorum, so the chain has it.
The hashes are held back for an attester that was paused in the middle of a proposal from before the start.

A signature alone does not say that it is the attester's newest: anyone can copy one from a checkpoint. So a vote has a second one, the seal, which is never published. Bare votes still count until that attester sends a sealed one, so node and attesters can be upgraded in any order.

## Why that is not enough

With one attester down the others must go on, and they cannot know that it had checked more. No rule at the node protects it, so it needs a way back.

It may take any quorum's checkpoint that is at least as long as its history. Suppose two checkpoints conflict, and take the first that was formed against a given one and is no shorter. They share a sound attester, which changed sides on an earlier such checkpoint. There is none.
A shorter checkpoint would not do: a node could use an old one to roll attesters back.

| option | why not |
| --- | --- |
| the attester learns the other keys from the node | a node that lies then could name its own, and later move each attester to a second history. So the owner gives the root file |
| wait for all four attesters at a start | one that is down would stop the chain |
| stop on any conflicting vote | so could one faulty attester |
| attesters check first, and bind themselves in a second round | somebody still binds first |
| leave a fork on the votes of two others | if one of them is faulty, it has signed both, and the fork has a quorum. So an even split takes an owner's act: one attester gets an empty folder, and the roll call does the checking |
