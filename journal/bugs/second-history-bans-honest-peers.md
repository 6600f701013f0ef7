# A client that had seen one history banned the honest peers of another

**Found by** testers, which are models, with a devnet that was restored whole and then used otherwise.

**How it showed.** The client refused with `invalid_proof`, and banned every holder that it asked. It then could not trace even the blocks that both histories share.

**Cause.** For a block that the client's checkpoint covers, a peer sends only a path. A path of a second history misses the checkpoint just as a forged one does.

**Fix.** Its sender gets a hearing: the same read with `known` = 0, whose answer has a signed checkpoint, opened at that block. That passes through the client's own peak over the block, so a true one always conflicts.
On 2,000 random pairs of histories, this cleared all 1,399 honest replies that looked like lies. No message changes.

| option | why not |
| --- | --- |
| ban at once, and lift the ban on proof | a ban is saved and merged for good, and the hearing would be a call to a banned peer |
| let the search wait for the hearing | a liar could then add 2 s to a trace that others have served |
| ban at the search's end, if the hearing is not over | where peers have both histories, the slower honest ones would be banned |
| ask nobody else while a peer is heard | searches beside it would find every holder barred, and refuse for the wrong reason |

**Cost.** One more call to a liar whose path is wrong, and its ban comes up to 2 s later. The lab counts such a reply as detected only if the ban comes in that time.
A command that ends meanwhile waits for the verdict. [A later fix](silence-at-a-hearing.md) deals with a peer that is silent for those 2 s, and asks a peer nothing else while it is heard.

**Tests.** `TestOnlyASignedSecondHistoryExcusesAPathThatMisses`, `TestPeersOfASecondHistoryAreNotBanned`, and `devnet_restore_client.py`.
