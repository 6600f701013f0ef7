# Whose receipts a bridge counts

**Decision.** A crowd's receipts count only once every peer in it has been offered the item. A bridge checks all five signers of one item in each parcel that a partner
returns, and all that partner's signers once any has failed. [The protocol](../docs/protocol/writing.md) has the rules. The second half was [reversed](bugs/partners-signers.md): every signer is checked.

## A crowd as the last resort

If under five hosts outside crowds took an item, the bridge counted a crowd's receipts, and offered it to the nearest 8 and the farthest 24. With five honest hosts among 300 that sign,
it called the item stored on 23 hosts while honest ones with room had never been asked. The crowd could then delete it.

| option | result |
| --- | --- |
| never count a crowd | not built. Honest peers lie in crowded shells too, so a crowd could stop a block that five hosts have room for. That breaks promise 3 to mend promise 2 |
| **offer it to all of them first** | every honest host with room has a copy, so the crowd has displaced nobody. It costs a copy for each identity, and only where the rest of the network takes nothing |

It is faster too, which I had not expected: the crowd is tried at once, and not eight at a time. Seconds until stored in the planner's model, with 200 full peers and 295 liars
(`TestASybilClusterCountsOnlyOnceEveryPeerInItHasBeenOfferedTheItem`, one seed; a new block, and a backfill):

| the crowd | before | after |
| --- | --- | --- |
| is silent | 459, 475 | 27, 42 |
| refuses | 269, 424 | 19, 44 |
| is out of a stranger's reach | 269, 413 | 19, 59 |
| signs and withholds | 222, 471 | 16, 283 |

## A partner's signers

A bridge checked one signer of a parcel, and a second if that failed. One pass was enough, so a signer that had just failed still counted, and an owner with one forgetter among each five was never caught.

| option | spot checks for one bridge among 1,000, with 20,000 peers | what it catches |
| --- | --- | --- |
| one signer of a parcel | 1,000 | an owner with no true signer |
| **the five of one item, then all if one fails** | 5,000, nearly all of one locator | any owner that pads its quorums, in its first parcel |
| every signer once | 20,000, or 10 for each block | the same, and a single padded item |

Those are counts, and the time was not measured. Passes are remembered, so where an owner gets many parcels the checks fall from one for each to about a third. Counting a quorum no longer makes a map for each key.
A failure used to cost the owner all its later parcels. Now it costs only that signer's lots.

**Why not every signer.** The promise is five signatures, and the bridge verifies each one itself. A spot check adds something only where a signer lies and keeps nothing.

- An honest owner has checked every signer, and had dialers try it.
- A lying owner's honest signers have the item, and sign only while strangers can reach them.
- Its lying signers can keep an item until they have been checked, as they can for a lone bridge. No number of checks tells them from honest peers.

So the third option catches only accomplices that could have passed. An item that five of them fake is missing from its shard's honest holders, which a running bridge's census sees, and it publishes the block again.

## Two limits that narrow no promise

The guarantees for peers name two things that cannot be found out: [a router that filters by address](false-reach.md#what-cannot-be-found-out) in a small network, and [a wide crowd](wide-crowds.md#what-cannot-be-found-out).
Each lets a copy count among the 8 that should not. Promise 2 is about the five receipts, and about reading any copy that is in reach, and neither changes those.

- A peer behind such a router signs nothing for a bridge on another host, since the offer is itself a stranger's call. A reader asks every holder, whether it was counted or not.
- A crowd that is missed takes no copy from an honest peer within the radius, and the search is by radius too.

An honest holder gives a copy up only when it lacks room or retires, and after 8 hosts have served it. If all 8 then delete it, no copy is in reach. No test can foresee that, with or without a crowd.
