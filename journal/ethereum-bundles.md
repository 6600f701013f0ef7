# Ethereum as a second chain

**The problem.** Nobody has a Larchain transaction to trace. A stranger should be able to point Tracewell at their own geth, and give others proved traces of that chain.
Peers and bridges see only keys, bytes and an `item.Verifier`, so the work is a bundle format, and a seam for the readers.

This entry has the study that chose the design, and the first two steps: `internal/chain` and `internal/ethereum`. [Reading such a chain](ethereum-clients.md) came next.
**S** marks the study's figures, from a spike on three shared cores. The others are from the packages' own tests. go-ethereum is at 1.17.12.

## Where witnesses come from

| option | result |
| --- | --- |
| a node's `debug_executionWitness` | geth has it for only 128 blocks, even as an archive. Clients' formats differ, and lack the code that `prestateTracer` shows (S) |
| **a follower that executes the chain with geth's library, and cuts bundles from its own state** | needs only blocks. 150 Mgas a second in 260 MB; 10,730 transactions left a 37 MB database and 51 MB of bundles (S) |

The follower must be a second program. The verifier takes the binary from 24.5 to 32.9 MB, and a Larchain peer's peak from 49 to 54 MB. With the follower they are 47 and 64, past the limit of 60 (S).

## What a trace fetches

| kB, mean / p99 (S) | **earlier parts replayed** | by access list (EIP-7928) |
| --- | --- | --- |
| 200 transactions a block, small state | 180 / 302 | 46 / 67 |
| mainnet | 4,700 / 10,700 | about 140, estimated |

Access lists wait: they exist only from Amsterdam, need a read that is not a prefix, and cannot give `withLog` its indexes. Mainnet is out of scope, at an estimated 13 TB a year for one copy.

A part is a *set* of preimages, sorted by hash, where Larchain's is a tape in the order of reading. geth hashes storage tries side by side, so its order is not fixed.
A receipt's path comes without its leaf, which the replay works out. That needs our own walk of the trie, of 50 lines.

## The seam

| option | result |
| --- | --- |
| run Larchain on geth's EVM | its blocks commit to its own gas, failures and order of reads, so stored data would not replay |
| run Larchain's tracers on Ethereum, through hooks | `callTracer` matched every Osaka sample and no Amsterdam one, since that fork adds fields. The struct logger matched half (S) |
| one `vm.Execution` for both, with a second way to run | 17 lines (S). But `x.Tx.Hash()` would still compile, and give an Ethereum transaction Larchain's hash |
| **a plain `chain.Execution` with a `Runner`, and each chain's own tracers** | `chain.Transaction` has no hash to get wrong. The price is one small copy for each execution that is shown |

A tracer comes from the chain, and not from the execution, so that wrong options are refused before any fetch.

## The leaf

A header does not name its rules, so a client whose root file lacks a fork would ban honest peers. The leaf has EIP-2124's fork hash, and the count of parts that are kept.

The study's leaf had only those and the block's hash. That cannot work. A head must give its parent's leaf, by which peers rebuild history, and no header proves the parent's count. A liar could change those two bytes unseen.
So **each leaf also covers the leaf before**: SHA-256 of fork hash, count, parent's leaf and block hash. It adds 32 bytes to a locator. Blocks are still cut side by side, and then sealed in order.

## Blocks past the limits

One transaction of 1.9 Mgas made a bundle of 17 MB, and stopped the spike's bridge (S). Now the first parts that fit 14 MiB and 4,096 parts are kept. An attester replays them all, and counts for itself, or a follower could hide any transaction.
The study had not met three more limits:

| limit | what happens |
| --- | --- |
| the body alone passes 14 MiB | the bundle is the two headers. Its transactions have no locators |
| a peer lists at most 4,097 locators of a block | later transactions have none |
| block 0 has code longer than a blob's 64 KiB | it travels among the nodes |

A transaction with no locator is unavailable by hash, and too large by position. `TestPeersStoreAndServeBlocksPastTheLimits` takes six such blocks through an unchanged bridge and five peers.

## Never a zero for what is missing

After a failed read geth runs on with zeros, and for `BLOCKHASH` it notes no error at all. If the contract drops that word, the receipt and the state root are right, and only the trace is wrong.
So the first failure sticks to the tape, and is checked at each tick and at the end. A test takes each node and code out of each part in turn.

| how an execution gets its own state | result |
| --- | --- |
| copy the block's state before each transaction, as the spike did | memory grows with the square of a whole block |
| wrap geth's `StateDB`, and note first touches | about 25 methods, and a new one would slip through unseen. Not built |
| **run it once more by itself, on a reader that takes values from the block's state** | five methods. It costs a second run of the transactions that are traced |

Tracers read more than transactions do. `prestateTracer` failed on 250 of 2,108 test transactions until parts had the code of every account that is read (S).
What it and `erc7562Tracer` still read beyond, such as the address of a creation that lacks the funds, is refused as unsupported, and blames nobody.
`Rules.OnlyRunCode` turns the idle code off, since other clients' witnesses lack it.

## Budgets

geth has no tick. The study proposed `EVM.Cancel` from a timer, which can end a run and cannot pause it, or say what it holds. So an opcode hook counts work and memory, and ticks as Larchain's VM does.
It takes geth off its untraced loop. Five mainnet blocks, on four cores of a machine under heavy load, in three runs:

| ms a block | a holder | a reader of the last transaction | a reader of all |
| --- | --- | --- | --- |
| as built, with cgo | 88, 107, 135 | 72, 81, 102 | 165, 171, 173 |
| without the hook | 84, 92, 101 | 57, 57, 61 | 134, 140, 143 |
| senders recovered on one core | 122, 127, 134 (no change of code) | 85, 93, 105 | 151, 166, 183 |
| as built, without cgo, as released | 147, 149, 149 | 97, 115, 118 | 176, 179, 211 |

The hook costs about a quarter. Recovering senders on all cores is lost in this noise. It stays for light blocks without cgo, where that was two thirds of a replay (S).

geth's tracers hold their whole result, and 3 Mgas can pass gigabytes of input. Each event is weighed before the tracer hears of it, and a trace that could pass 128 MiB is refused.

geth's KZG precompile first loads its whole setup, for 2.5 s (S). Ours needs one point. The spike asked geth to word each refusal, so one false proof made every holder load it all. Now only a traced run asks.

## Outside cases

They are not in the repository. Each test takes a folder, and is skipped without it:

    ETHEREUM_TESTS=… EXECUTION_APIS=… MAINNET_WITNESSES=… go test -v ./internal/ethereum/execution

| cases | result |
| --- | --- |
| ethereum/tests, 1,798 valid blocks, in nine settings | 18,961 traces equal geth's byte for byte. 11 are refused: 9 of `erc7562Tracer`, 2 of `prestateTracer` |
| execution-apis, 60 blocks from Homestead to Amsterdam | 2,448 traces equal geth's, and 54 recorded answers are equal byte for byte: traces, blocks, transactions and receipts |
| five mainnet blocks, from another client's witnesses | receipts and state roots match |
| the tracer cases in geth's module | all 84 of native tracers. Those for JavaScript are not run |

The test against geth's own receipts found that it fills in a log's block and a creation's address only if a hook is listening.

One geth serves the whole repository, so `test/geth` moved from 1.17.10. The later one reports no cost for a step that fails, so that figure of Larchain's is held by [a record of 1.17.10's answers](review-of-chains.md). In return, the failure of each step is compared.

## What remains

- [The network's side](ethereum-network.md) and [the clients'](ethereum-clients.md) followed. The first replaced EIP-2124's hash in the leaf.
- Evidence allows 16,384 blobs in a part, and one transaction before Osaka can need more.
- The index, and liars in the lab.
- State could follow. The spike proved 3,000 of 3,000 slots from the nodes that bundles write, but the index would need 7,000 terms for a mainnet block (S).
