# A review of the seam and of Ethereum's bundles

The reviewer is a model that did not write [the change](ethereum-bundles.md). It read `internal/ethereum` and the seam's diffs, and tested them through their Go API.
It found no wrong trace, and no honest bundle that was refused. It found [two wrong estimates of size](bugs/estimates-of-ethereums-traces.md).

## The changed tests

| test | verdict |
| --- | --- |
| `test/geth` no longer compared a failed step's `gasCost` | looser, and mended. See below |
| it rewrites `DIFFICULTY`, other forks' opcodes and failing steps to geth 1.17.12's form | as strict for the rest, and it now compares each failure's text. The manual called some of these habits geth's, and now names the version |
| it reads geth's logs by transaction | as strict |
| `TestPagesOfAnySizeGiveTheSameFrames` moved to `calltree`, and others call `calltree.Of` | the same checks |
| `root.txt` no longer expects a root file with no attesters and another chain ID to be refused | looser, since the ID is no longer a constant. See below |

**The cost of a failed step.** geth 1.17.12 gives a zero to its hooks too, so no tracer of ours can get the figure from it. A second module on 1.17.10 cannot import the product, which requires the later one.
So `test/geth/testdata/failed-steps.txt` has 1.17.10's answers for each opcode on three stacks, and for 500 random blocks. If those programs change, record it again:
copy them and `failed_test.go` into release a7c9ab9f, whose oracle is 1.17.10, and write out `failedSteps` of `p.geth.Trace(ctx, index, bareSteps)`.

**A root file with no attesters and a wrong ID.** `tracewell trace` accepts it, and says "Verified". Peers name their network only when they lack an item, so honest ones serve it.
By reading, and not by a run: a transaction that reads `CHAINID` then has a wrong trace if its receipt stays the same, and otherwise its honest sender is banned.
Bans are filed by chain ID, so they end when the file is corrected. It takes an edit of the one trusted file: no command writes such a file, and taking the attesters out of a sound one keeps its ID.
Nothing that a pin covers names the ID, so there is no exact check without a new header. The guarantees now say that the ID is trusted there.

## What was tried

| attempt | result |
| --- | --- |
| Larchain's 13 tracers on 150 random blocks, before and after the seam | 15,600 answers have the same digest as the release's |
| a block that clears from a few to all of the 200 slots of 24 contracts, and destroys 175 accounts, cut and verified 20 times | the same bytes each time |
| every two parts of a block after its head, swapped | refused |
| 330 random blocks from Frontier to Amsterdam, in which an account is destroyed and made again, empty ones are touched, and calls run out of gas, in nine settings | each of 17,820 traces equals geth's, or is one of 162 that are refused because the tracer reads more than the transaction. Three seeds stay as a test |
| ethereum/tests and execution-apis, run again with the fixes | the same counts as the entry gives |
| lines of over 45 characters that geth's source also has | 5 of 1,561: calls of its API, and fields of its JSON |
| geth among the imports of the command, the Go package and the WebAssembly build | none |

**Why the order of deletions cannot matter.** geth makes all insertions first. A branch then loads a child only when that is its last.
If a child survives alone, it is loaded in any order. If none survives, the last lay on a deleted key's path, which is loaded anyway.

## What remains

- EIP-2124's hash covers when forks begin. It does not cover which they are, those in force at block 0, or the blobs' schedule. A root file that is wrong in those could blame honest peers, so attesters should sign the whole config once root files carry it.
- `erc7562Tracer` with a negative `stackTopItemsSize` is not refused among the options. By reading, geth then panics, and the trace ends with that error.
