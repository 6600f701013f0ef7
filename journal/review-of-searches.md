# Review of searches and proofs of absence

The reviewer is a model that did not write the change. It looked for a wrong answer: a stored transaction proved absent, a part of a list given as the whole, or false evidence that verifies. It found none. It found [one misleading message](bugs/verify-cut-the-filter.md), and three faults in the checkers.

## What was tried

It read `VerifyAll`, the reader of proofs, the walk through the tables, paging, and the way to `null`. The runs used a devnet of 24 peers and a growing chain of 1,000 blocks, with two peers that lie and two that stall.

| trial | result |
| --- | --- |
| 16 histories, 10 slots, 12 filters of logs and 17 of traces over 161 blocks. The reference was a script that scanned the node's traces and logs block by block, since the node's own search shares the client's matcher | all equal. `verify --json` repeated all 26 lists. Only the two liars were banned |
| 807 requests by hash, most within 5 blocks of the newest final one | 76 `null` and 86 `not_found`. None reached the transaction's block |
| 141 more with the bridge killed, 19 of them with 17 peers dead too | the same |
| eight changed filters with a mended checksum | four were refused. Four verified as true claims, and named their filter; one of those was cut |
| evidence under a newer pin, an older one, a root file with no attesters, and another network's | the first two verified, by a link where needed; then `unsupported` and `invalid_proof`. The note about the link called newer evidence older, and is reworded |
| this client among ten peers of the fifth release | 17 reads of state and calls were answered, and the 16 that were compared were right. Nobody was banned. Two histories came block by block, and an unknown hash was `unavailable` |
| holders whose checkpoint lags, and tables that have not arrived | whole proofs, or a refusal. Both had no test, and now have one in `lookup/lagging_test.go` |

`null` covers the newest final block *that the gateway knows*. With no bridge, or in a partition, a transaction in a later block is `null` too, as at any node that lags. Nothing tells that from a chain that has stopped, so the manual now says it.

One short run of the outside check, with the mended judge, kept every promise about answers and refusals. It failed on repair, on a machine with seven times as many busy threads as cores: 5 of 133 blocks had 7 copies after 5 minutes. The cause was not traced.

JavaScript, the page and Otterscan were not run.

## The changed tests

| test | verdict |
| --- | --- |
| the lab's report | As strict as the promise. A proof that ends before a stored block still counts as refused and in `not_found_stored`, and one that reaches it breaks a promise in a partition too. That now has a test |
| the outside judge: `not_found` before the block, or of a mistyped hash | As strict as the promise, and now tested through the whole judge |
| the outside judge: a `null` receipt | **Too loose.** If `eth_blockNumber` had failed, the `null` was taken to cover only block 0, and so was always excused. A receipt is now asked for only once that number is known |
| the sweep's trace with no index | It keeps a lost locator from hiding behind the index. **Too strict** for a block with no honest signer left, of which nothing is promised. It checks only blocks within the pin, so a later block's lost locator goes unseen here. The lab counts those |
| the soak | **Too loose,** and had been before: during a client's own fault any `not_found` was excused. Now no fault excuses one that reaches its block. The soak was not run again |
| `TestErrors`, `TestRefusalsThatNeedNoWaiting`, `TestBlockZeroIsFoundByHashThoughItsSearchTakesAllTheTime`, `many.txt`, `refusals.txt`, the devnet's test | As strict: one exact reason for another, within the same time |
| `TestUnknownHashesNearADeadPeerFailNoOtherEntry` | Stricter: any error used to pass |
| `TestAHashThatNobodyDeliversIsNeverNotFound`, without the index | Right for what remains. With the index, `TestNoHashThatExistsIsNotFoundAsPeersDie` has the same promise |
| the `disks` drill, with no attesters | Right: the index would hide a lost locator, and the pin covers all its blocks |
