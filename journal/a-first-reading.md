# The README alone must lead to each kind of trace

**The problem.** A model that had read nothing else followed the README in a fresh clone. It got a trace and a history, but no Ethereum trace: the command needed a genesis file and a node.
The linked page made those, and then needed Foundry for a first transaction. The README did not say to wait for the devnet, or what a root file holds. It left *devnet*, *attester*, *host* and `--depth` unexplained, and used *index* in two senses.

| the example chain is made by | outcome |
| --- | --- |
| geth's commands in the README | not taken: about 55 of its 900 words, and a second copy of the manual's |
| **`scripts/example-chain`** | one line. It sends a transaction with geth's own key, and the Ethereum tests start their chains with it |

## What earlier users keep

These ran once, on `a598475b`.

| check | result |
| --- | --- |
| a devnet folder of each of the five releases, with 10 peers and 30 blocks | the new peers alone gave the same 30 traces, and old evidence verified. The whole devnet then grew, gave a history and passed `status --check` |
| the fifth release's client tests, on its own devnet folder under the new program | 93 of 98 pass. Two expect `unavailable` for an unknown hash, and two give an old library a new network's root file. The changelog has both steps. One fakes a peer's status without `advice` |
| the same on a new devnet | stopped early: the old JavaScript package refuses the root file |
| the fifth release's `operating.md` | passes on four idle cores. At a load of 160 on 16 cores it failed: after the disks had filled, `status` [wrongly reported lost locators](bugs/spare-copies-look-like-lost-locators.md) until the page's 120 s ran out |
| its commands and options | each one that is gone has a row in the changelog |
| `go install` and `npm install` from a git URL | each gave a verified trace |
