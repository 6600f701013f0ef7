# `not_found` needs a proof

**Problem.** A client said `not_found` when most peers round a hash denied having it. A peer knows only its own disk, so nine bugs had each added a guess about what others once had.
Two were still open, and pulled opposite ways: a stored hash was denied after some outages, and an unknown one was not after others.
The reason could be false with no fault at all. With 12 honest peers, a pin at block 200 and blocks 101 to 200 stored, a transaction of block 50 was `not_found` in 2 s. Any backfill looks so.

| option | result |
| --- | --- |
| refine the guess again | [three tries](bugs/unknown-hash-after-an-outage.md) each denied a stored hash. No disk shows whether a block was never stored or has gone |
| keep the word, and say in the docs that it proves nothing | that was the state. Programs act on the reason |
| prove absence with an attested index | exact up to the index's last block, and a feature of its own. It still needs `unavailable` for newer hashes, and while holders are down |
| **no unproved `not_found`** | the backfill's hash is `unavailable`, as promptly. 627 lines of code go and 48 come; 594 lines of tests go |

**What went.** Stays, outages, witnesses and absences, with request `0x0a` and the file `neighbours`. Repair's view of whether a peer has caught up on a shard. Being unsure with no history, with an unreadable item, or while locators are owed.
The client's extra request for a checkpoint when its root file has no attesters.

**What stayed, and why.** The vote still ends a search early, so that a typo does not cost the whole timeout. A starting peer is still *unsure* until its table has filled:
its short lists would end a search before the holders had been named, and that loses an answer. The network's mark stays, since it tells a user of a wrong root file.
The other rules changed only which refusal was given, or kept a search open for an item that nobody in reach could serve.

**Two things that depended on the old way.** Block 0's hash has no locator, and is recognised from block 1 once a search has ended. Doing that after every `unavailable` would add a fetch and up to 2 s to each early refusal in an overload,
so an ended search also matches `query.ErrUnknownHash`. A restart pinged the peers in `neighbours` first. Half of the address book is the longest-lived neighbours, and those are pinged at the start as well; the tests of restarts pass without the file.

**Libraries.** Both reasons have the code -32002, which is what ethers and viem go by. So waiting for a new transaction through the gateway ends with an error as before, and only `data.reason` differs.

**Cost.** A program cannot tell a typo from an outage by the reason. While all holders are down, the refusal comes early, so a holder that returns before the deadline no longer saves the request. That was not measured.
The rules' deletions were not timed one by one, since none is on the path of a trace that succeeds.

**Tests.** `TestAHashThatNobodyDeliversIsNeverNotFound`. The lab and the system checks fail on any `not_found` for what the archive has, in a partition too.
