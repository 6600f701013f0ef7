# Reading an Ethereum chain

**The problem.** [Bundles and the seam](ethereum-bundles.md) existed, but `query.Block` held Larchain's header and executions, so no client, gateway or command could use them.

The figures are for a geth 1.17.12 chain with OpenZeppelin's tokens and Uniswap 2 and 3, in about 50 blocks of 200 transactions and 14 Mgas. Programs were built without cgo, as they are released.
`BenchmarkTraceBesideTheNode` and `TestTracesOnASimulatedWAN`, in `ethereum/`, give them. The machine was shared and busy throughout.

## One code for both chains

A block now holds the seam's header and executions. Larchain pays one small copy for each execution that is kept, and its state and calls get their own back with `vm.Of`.
Wrapping on demand would have saved the copy, but left two kinds of block in the cache, the search and the gateway.

| question | chosen | other option, and why not |
| --- | --- | --- |
| a block whose bundle stops short | `Replay` refuses it as `too_large`, and cancels the fetch once the head shows that | return the stored start, and let callers check. One that forgot would give some of a block's logs as all of them |
| a tracer that refuses one transaction of a block | that entry has an `error`, as in geth | refuse the block before any output. That needs every trace twice, and loses the other 199 |
| logs and histories | replay each block. It needs no attester's word for completeness | an index, whose notes and pages are Larchain's so far |
| a hash that no peer has | `unavailable` | `not_found`, which would be false past 4,096 transactions, and whenever holders are away |
| the page | the gateway verifies, and the page says so | go-ethereum in the browser: 5.9 MB, and a patched goleveldb |

A history of 852 blocks and about 11,000 transactions took 1.8 s on loopback, and 6.7 s of processor time. So it grows with the chain, and an index is still needed for long ones.
A search for logs reads each block's head first, and skips it if the bloom filter allows. A head is about a sixth of a bundle, and a block that matches pays for it twice.

`compare` had a list of members for each shape, and passed over the others. So a false `refundAddress` was only "not compared", and a true `address` in the same frame was a difference. Now any member of the verified trace is compared.

## Senders

Recovering one takes 200 µs in pure Go, and running a usual transaction about as long.

| option | result |
| --- | --- |
| recover on all cores, as before | no gain for a gateway or a holder, whose cores are shared |
| decred's secp256k1 4.4.1, for 4.0.1 | 198 µs, for 208 |
| cgo | the programs must build without it |
| public keys in the head, and one batched check | not built. It needs no more trust, but 33 bytes a transaction, and cryptography of our own |
| **the head lists the senders, and the leaf covers the list** | 20 bytes a transaction, and 32 a seal |

| | before | after |
| --- | --- | --- |
| a trace on four cores, mean ms, in alternation | 35, 46, 40, 38 | 24, 30, 27, 27 |
| a peer's processor time to store the chain, s | 8.5 to 9.1 | 5.9 to 6.3 |

The last three pairs and the peers' row also differ in other changes of the same half hour.

A client already takes the attesters' word, or the pin's, for which block is the right one. So the list adds nobody to trust.
But somebody who holds evidence may check its block's hash against a node of their own, and trust neither. So evidence still recovers every sender, as attesters do.

What is left of a trace: geth's EVM 54%, of which the opcode hook that budgets need is a quarter; receipts' paths 7%; decoding and hashing nodes 4%; the head 3%.
An access list would skip the earlier transactions, which are nearly all of it.

## Other requests

Through a gateway on loopback, once each, on a loaded machine. Each answer had geth's bytes.

| ms | gateway | geth |
| --- | --- | --- |
| a block with its transactions | 9 | 7 |
| a transaction by hash | 5 | 1 |
| the receipt of transaction 150 | 61 | 1 |
| a block's receipts | 145 | 27 |
| a block's `callTracer` | 179 | 90 |
| a block's struct logs, 215 MB | 5,207 | 7,000 |
| all logs of 17 blocks | 241 | 102 |
| a topic that 1,025 blocks lack, most of them empty | 191 | 2 |

geth reads receipts from its disk, where we replay. A block's trace runs each transaction three times on one core: in its block, alone to find its reads, and under the tracer.

## Bytes

A trace needs 168 kB on average: 48 of head, and 120 of nodes. The target for what it receives is 230. We expected a few percent of framing, and found 45 to 65%.

The read plan races holders. It gives the tail to a second one when the *guessed* sizes pass two thirds of a first flight, though a pusher is already sending all of it.
In one trace the pusher sent 191 kB, of which 180 were used. Two others sent 40 and 39, of which 2 were used.

| guess for part `i` | simulated WAN: mean kB | p50 / p99 ms | loopback: mean kB |
| --- | --- | --- | --- |
| 1000 + 16000/(i+4), the true mean | 267, 281 | 126 / 200, 123 / 213 | 246, 243, 248 |
| 600 + 10000/(i+4) | 233 | 122 / 285 | |
| **300 + 8000/(i+4)** | 229 | 120 / 217 | 271, 275, 263 |

The low guess wins where users are, and loses on loopback, where nothing is pushed. It was chosen on these same blocks, in one run each, so 229 does not show that the target is met.
The cause is in the plan, which could leave the tail to a pusher until its offer gives the size.

Coding the body's runs of zeros, and leaving out hashes of children that are in the same part, would save an estimated 25 kB. Neither was built.

## What linking costs Larchain

| | without go-ethereum | with |
| --- | --- | --- |
| the stripped program, MB | 25.8 | 34.5 |
| a peer's peak after 60 blocks, median of 8, MB | 47.3, 46.9 | 52.4, 51.8 |
| of that, pages of the program | 21.5 | 26.1 |
| `tracewell --version`, ms | 9.4, 11.1 | 16.3, 15.8 |

The limit was 6 MB more. `--version` alone takes 6.3 MB more, since geth's package initialisers touch pages all over the file. Its tracers' registry imports its RPC and p2p packages, so those cannot be left out without a fork.

Peers that stored the Ethereum chain peaked at 68 to 71 MB, unstripped, against a target of 70.

## Heavy blocks

In a trial that is not kept, a gateway with a 1 s timeout was asked for eight traces at once, from blocks of 160 to 480 Mgas: loops of jumps, of logs, and BLAKE2 with 14.7 million rounds. Each was answered or refused within 1.06 s.
A light block beside them took 129 ms at most, and the process, with its peers and the node, 324 MB. A precompile has no ticks, so one call can overrun by its own length.

## The licence

The notices name the library, its version and the steps to link another, and carry the LGPL and the GPL. `opcode_counter.go` has a GPL header, and neither program has a symbol from it.
The LGPL also asks that recipients get Tracewell's own code, on terms that allow relinking. Those terms are the owner's to set.

## What remains

- An index, for absence, long histories and their evidence.
- `trace_*` and Otterscan's lists of calls. Their writers take Larchain's executions, and know no `SELFDESTRUCT`.
- The page on an Ethereum chain was looked at in Chromium, and has no test.
