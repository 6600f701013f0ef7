# Verifying in JavaScript

**Problem.** A wallet's users run no second process, so they had to trust somebody's gateway. The aim was a provider of at most 4 MB
that verifies a usual trace in 100 ms, with no logic written twice.

**Decision.** `client/remote` is a `query.Backend` over gateways' evidence. The gateway's own methods run on it, compiled to WebAssembly.
JavaScript only starts a worker and makes HTTP requests. So logs and the state that witnesses prove came with no work.

All times are from a machine whose load average was 80 to 140, so runs differ by a half. They are in ms, for one transaction in each of 60 devnet blocks (`js/bench.js`).

## Size

| build | WebAssembly | gzip |
| --- | --- | --- |
| the methods called directly, by `jsonrpc.Server.Call` (chosen) | 8.49 MB | 2.30 MB |
| the gateway's HTTP handler linked in, to be fed made-up requests | 9.93 MB | 2.68 MB |

The packed package is 2.29 MB. I expected to have to split `gateway`, which imports `net/http`, and the linker made that needless.
`storage/disk` does not build for WebAssembly, and is not imported. TinyGo and `wasm-opt` were not tried: either would be one more tool that `npm pack` needs.

## Speed

| variant | first request | later: median | p90 |
| --- | --- | --- | --- |
| as built, two runs | 68, 52 | 13, 12 | 22, 23 |
| as built, alternating with the next row | 70, 65, 77 | 18, 19, 17 | 33, 32, 29 |
| `GOGC=400` | 72, 70, 58 | 13, 18, 19 | 22, 28, 27 |
| JSON and base64 decoded in Go, in place of the runtime | 75, 66 | 20, 15 | 37, 30 |
| as built, in Chromium | 53, 58, 99, 91 | 18, 16, 22, 20 | 31, 28, 35, 40 |
| as built, in Node, with evidence from a live gateway | 83, 135 | 26, 34 | 42, 52 |

Neither variant is outside the noise. I had guessed that Go's JSON would be several times slower. The runtime still decodes, since WebAssembly's memory never shrinks and the text stays out of it.
The first request is slower, probably because V8 compiles each function at its first call. The worst later ones took 41 to 92 ms, and 172 ms from a live gateway.
Thirty million gas of jumps took 171 to 456 ms, and of hashing 970 to 1,690. Reaching the 128 MiB limit on an answer took Node's process to 760 MB.

## Whole blocks

The target was 40 whole blocks a second from a gateway on loopback, against 15. One provider does not reach it.

A profile of 68 ms a block gave SHA-256 30%, four fifths of that for the state tree's inner nodes; the VM 20%, since the tracer runs each transaction again; HTTP, gzip and base64 15%; waiting for the gateway 12%; signatures 3%.
Go's compiler holds every 32-bit word in 64 bits for WebAssembly, and has no SIMD. So `js/src/sha256.js` writes a small module that hashes four pairs at once, in Go's memory.

| blocks a second, two runs each, in turns | one at a time | eight at a time | CPU ms a block, one at a time |
| --- | --- | --- | --- |
| before | 14.7, 12.6 | 20.6, 20.6 | 69, 73 |
| four hashes at once: kept | 16.7, 13.6 | 25.0, 24.4 | 60, 62 |
| and `GOGC=300`: dropped, since it also took 65 MB more | 16.5, 12.7 | 27.0, 24.0 | 66, 64 |
| and no gzip within one machine: kept | 23.6, 13.9 | 29.0, 26.9 | 47, 51 |

The machine's load average was in the hundreds, and the gateway and peers had no cores of their own. Three later turns of `js/bench.js` gave 12 to 14 before and 18 to 24 after, and 17 to 22 and 26 to 34 with eight at a time.
I had expected twice as much from the hashes. They fell from 24% to about 6%, and what is left is flat: no function has over 8%.

What stands in the way is one thread of Go's WebAssembly. Three providers give 63 to 73. A pool inside one provider was not built: its workers would not share what they have seen of the chain, so two histories could
pass unnoticed, and in a browser they would take each other's six connections. A sound pool needs one worker to fetch and admit every header, and others only to replay.

A lone `eth_getLogs` of 128 blocks once downloaded 29 MB. As a search it takes 4 KB if nothing matches, and 2.5 MB for 2,500 logs.

## Packaging

A separate `.wasm` file and worker script would let a browser compile while it downloads, and cache the result. But each bundler has its own way to be told of them, and esbuild has none for workers.
So the program is a gzipped base64 string in a module, and the worker is made from a blob. That costs a third more bytes before HTTP compression, and part of the start's 200 to 350 ms. The other way was not built.

## The stack

The deepest legal transaction has 530 calls. In Chromium, `tracewell_explain` of it overflowed the worker's stack and ended the program. Node, whose workers have 4 MB, showed nothing.
Go keeps its own stack, but in WebAssembly each call also takes the engine's, until the goroutine yields. Now each recursion over calls yields at every 32nd level (`vm.Unwind`).
The least of the stack sizes tried with which Node's worker got through:

| | before | after |
| --- | --- | --- |
| a receipt, or `callTracer` | 500 KB | 100 KB |
| `tracewell_explain` | 800 KB | 100 KB |
| `erc7562Tracer` | over 800 KB | 100 KB |

So plain traces had passed in Chromium with little to spare. A verifier that dies is now also started again.

## A gateway whose checkpoint is older than the pin

Its evidence stops short of the pin. Refreshing the gateway's checkpoint is not enough, since its cache keeps each block with the proof that it came with.

| option | verdict |
| --- | --- |
| a method that passes a peer's link on | the gateway cannot check a link to a pin that it lacks, so a lying peer would make it look like a liar |
| a method that bypasses the cache | any caller could make the gateway fetch afresh, and released gateways lack it |
| the evidence of the first block past the old checkpoint, whose path shows all of that one's peaks | a gateway that follows the chain has each block under another checkpoint, so this could take a call for each cached block |
| the evidence of the last block under the sibling (chosen) | each step gains a level. It needs no new method, but it fails while that block is unavailable |

`eth_blockNumber` did get a method, `tracewell_getCheckpoint`. Evidence of the newest block would prove the number too, but that block is often not stored yet.

## The page

The page that verifies is made from the plain page's modules, with one of them exchanged. It is built as a file of its own, and as the script that a gateway serves.
A verifier that comes from the gateway proves nothing against that gateway, and the page says so. `go build` cannot make WebAssembly on the way:

| option | verdict |
| --- | --- |
| commit the binary | 2.4 MB of history for each change to the VM, and no reviewer can read it |
| the gateway runs the compiler when its page is first asked for | a service would run a compiler for a stranger, on whatever the source has become. The build took 14 s, and 38 s of CPU |
| embed a generated file if it is there | a build would depend on what ran before it, and carry an old verifier unnoticed |
| `go generate` and a build tag (chosen) | the packages have it. A plain `go run` does not, and its page says that the browser checked nothing |

The gateway's ABIs reach the verifier as one list without repeats, and with two hashes in place of each contract's code.
From a changed address to the drawn trace, over 59 devnet blocks, at a load average of 50 to 60 (ms):

| | first, with the page's load | median | p90 | worst |
| --- | --- | --- | --- | --- |
| Chromium | 563, 622, 912 | 44, 50, 46 | 68, 77, 86 | 130, 122, 142 |
| Firefox | 542, 528, 458 | 40, 49, 53 | 59, 75, 76 | 75, 122, 108 |

Browsers load no modules from `file:`, so a linker of 30 lines joins them. With the page inside, the package was 4.58 MB, since gzip cannot see that it holds the program twice. So the page is built beside it.

## Left open

- Requests for one hash that overlap each download its evidence.
- WebAssembly has one thread and no preemption, so a heavy block delays the others, and their deadlines.
- Only Chromium, Firefox and Node 20 were tried. Without WebAssembly, the verifying page shows an error and does not fall back on the plain one.
- The tests bundle with esbuild; builds by Vite and webpack each ran once, with no settings.
