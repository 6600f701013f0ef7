# Review: attesters that ask the peers, and a chain ID for each network

The reviewer is a model that did not write [the first change](asking-the-peers.md) or [the second](bugs/one-chain-id-for-every-network.md).

## On real processes

A network of the last release, with four attesters and eight peers, was upgraded piece by piece, once.

| step | outcome |
| --- | --- |
| attesters upgraded without `--root`, which was optional, though the manual's examples gave it | `signing` while the chain is idle. With a block due the chain stops, `/health` is 503 with "give it with --root", and the log says so once |
| with `--root`, under the old node and old peers, and then under the new node | blocks are signed. The ID stays 4997458, the root file is the same, and the node's folder keeps version 3 |
| one attester emptied, and another down | blocks are signed |
| the root file's peers stop | running attesters go on. One that restarts cannot, and its advice was only to start the peers and let UDP out. It now names the root file, as the manual and the changelog do |
| the node restarts with other `--bootstrap` peers | that attester signs again, with no restart |
| the node and one attester go back to the old release | blocks are signed |
| the old release's devnet, started by this one | the same ID and root file, and a new block traces |
| a new devnet | an ID of its own, and block 10 has the old hash |

## Found

- [Honest peers were still banned for good](bugs/silence-at-a-hearing.md) in two ways, and liars were read again during their hearings. Both are fixed.
- The lab's own tests had two failures from the change that anchored identities: a plan with no keys, and a planted fault that named a moved line.

## Limits that stand

- **Attesters with nothing but their keys, and a node with nothing,** are a new network in every file and message. To sign only block 0 without asking would help only if the new root file named the old peers.
  The assumptions say that restored attesters keep the root file. The steps for a restore did not, and now do.
- **A checkpoint that no bridge has delivered** protects nothing, and the assumption now says so. Marks had caught a copied folder even then. It takes the node and two attesters going back, the third signer down, and no peer having heard.
- **The chain ID.** An attester with a history ignores the node's. An emptied one takes its root file's, which now has a test. One with neither signs the node's, and such signatures count in no other network.

## The tests that were replaced

| test | verdict |
| --- | --- |
| birth times, succession notes, `TestNoRestoreOfAnAttesterGoesUnnoticed`, both `TestAWordVouches…`, `TestOnlyAMoveThatIsVouched…`, the case "no marks" | they tested only what is deleted. Their purpose is held by `TestNoRestoreGetsASecondHistorySignedWhileThePeersRemember` |
| `TestAnAttesterRestoredFromABackup…` | likewise. A lone vote by a restored attester is now allowed; a quorum's is what counts |
| `TestARestoredAttesterVouchesAgain…`, `TestAnEmptiedAttesterIsWhole…` | `TestEmptiedAttestersSignAgainWithoutTheFourth` empties all four, which is stricter |
| `…SplitInHalves…` | 3 blocks in place of 0 is the pin, which the attester now adopts. It still may not follow the refused chain |
| those that now end in `wantOneHistory` | as strict: it compares each saved history with the first, not only its size. They now need peers, as the design does |
| `TestAKeyThatIsBroughtBackEmptiesNoHistory` | it loses only the case of a mark with no history |
| `TestRootFileOfAnotherHistory…` | the honest peer is no longer banned, so the ban is planted. It still shows that such a ban does not pass to the right root file |
| the outside check's `surface` | the same assertions. Its longer fork is signed as a new chain, by the first limit above |
| `attester_parent_set_aside.py` | it asked for a refusal to start. It now rolls back all four and the node, and asks for one history and a recovery |
| `moved_keys_forget_again.py` | the same verdict, with peers added |
| `devnet_restore_client.py` | it asked that the second history be traced, which would be wrong. It now asks for the exact refusal, the shared blocks, and no ban |
| the lab's `asked_after_ban` | **looser:** any call in the 2 s of a hearing passed. Now only the hearing's own does. A ban that comes at the hearing's end still counts as detection, since nothing can be known sooner |
| `caches_test.go`, `hardhat_runs_a_false_chain_id.py` | replaced by tests that ask for the true ID, with Hardhat itself |
| `root.txt` | a changed ID is still refused, now by the signatures. A bare pin under another ID is no longer refused, as any ID may now be a network's |
