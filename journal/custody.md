# One rule for letting a copy go

## The problem

`retire` said "you may delete" with 10 of 40 blocks on no peer, after one bit of the store's manifest had flipped. The cause was in the store, which took what it could not see for nothing.
But nobody could have found that by reading repair, where "may this copy go?" had seven answers: `redundant`, `enough`, `findProvers`, the age check in `release`,
`Service.proofOf`, a second comparison in `Service.retire`, and `obstacle`, which worked the same conditions out again to explain a wait. None had a test of its own.

A shard's state was assigned in 11 places, and mixed what the peer claims with which job runs. A proof overwrote "yielded", so three flags (`unfit`, `standsIn`, `durable`) remembered what the state had lost.

## The decision

Package `custody` has two pure functions, each with a table test.

- `MayGo` takes all that a copy could contain, and what each holder has shown. It returns the holders that let the copy go, or the obstacle. The planner calls it to start a release.
  The service calls it again at the moment of removal, with the store as it is then. So the explanation of a wait cannot disagree with the decision.
- `Next` takes a state and an event. The three flags became the states `Yielded`, `StandIn` and `Counted`. Proofs and releases are pointers beside the state.

Whatever the store cannot name has no proof, and no clock ends that.

## Giving data up

| option | verdict |
| --- | --- |
| remove the manifest by hand, as the manual said | a missing file is also what a fault looks like |
| the store forgets what is missing when asked | destroys the record before the rest is safe, and cannot be taken back. It also needs a write, on a disk that is failing |
| give up what is missing at the moment of the command | exact, but a proof reads every item and finds most damage only then. The operator would have to ask again and again |
| **a flag on the retirement** | nothing is written to the store. The list is taken together with the last decision, under the same version of the store |

The flag covers damage that shows after the command, so a passing read error at the last moment is given up too. The list says so, and the folder is still there.

## What stayed: the count of hosts

The plan was to delete the count of the network's hosts with its two files, and have `retire` want 5 other hosts or a number from its operator. That is about 300 lines.
But the manual promises that a peer retires from a network of fewer, with no option. From inside, three hosts that answer are either the whole network or one site behind a dead line,
and only memory tells those apart. The table forgets the silent, and a root file names a few peers that may have retired. So the count stays, as one input of `MayGo`. It can lower
how many hosts must show a copy, never below one, and never what they must show.

## Also gone

A proof's life was half of the time for which a client remembers a failed peer. It is now its own constant, of the same 5 minutes.
A holder that could not answer a challenge, as one of the second release, could send every item instead. That path is deleted.

## What the change brought out

`TestSmallPeersComeToRestSoonAfterTheLastWrite` failed on seed 4, and on 3 seeds of 24 against 1 before. A holder that was still copying lost its place while a proof was asking it.
All who had places then were whole, so its lack counted as a failure, and it was barred for 5 minutes. Now a lack counts only if the holder itself claims a whole copy: 0 of 24.
The first guess, that a failure from before a holder had yielded was still held against it, changed nothing.
