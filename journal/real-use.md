# The tools, tried as a new user would

Each feature for auditors, operators, volunteers and wallets was tried again on real processes, and timed.

## What was wrong

| fault | cause | what holds it now |
| --- | --- | --- |
| the page opened any transaction that has a log on that log, and changed its own address | "no call is named" matched the first row that is no call | the browser test of the address |
| the dashboard's count fell when peers returned | [displaced holders went unwatched](status-check.md#the-dashboards-count-of-copies) | a test of the planner, and the browser test |
| a crowded gateway blamed the peers for the last blocks of a range | those began when the time was gone, and had not waited themselves | `TestAForkThatBeginsLateTakesItsRequestsBlame`; `BenchmarkHeavyCallers` now fails on a wrong cause |
| `cast run` at the gateway's plain URL was told to ask a full node | the refusal of the miner's account did not name `/foundry` | `TestOnlyFoundrysPathDeclaresTheMinerEmpty` |
| `trigramTracer` took 196 ms for the largest block | it hashed three names for each step | it counts by number: 92 ms, side by side |

## Timings

`go test ./cmd/tracewell -run '^$' -bench Features`, on a quiet machine with 32 AMD EPYC threads, in ms, at commit 6a40081. JSON-RPC fetches the block from peers on loopback each time.
The command line and Go read it from `tracewell_getEvidence`'s response.

| for a whole block | way | 6 transactions | 369 transactions | one with 8,000 calls |
| --- | --- | --- | --- | --- |
| the block in full; its receipts | JSON-RPC | 2.4; 3.1 | 30; 32 | 11; 65 |
| a balance before it; its evidence | JSON-RPC | 2.3; 3.5 | 19; 43 | 13; 18 |
| `trace_transaction` of the last; `trace_block` | JSON-RPC | 2.4; 2.2 | 19; 36 | 49; 46 |
| verifying; with decoded calls and net changes | Go | 2.1; 3.1 | 29; 41 | 18; 34 |
| `verify --tx` of the last; all of it, readable | command | 23; 26 | 57; 104 | 106; 109 |
| `callTracer` | JSON-RPC; Go; command | 2.3; 1.9; 19 | 36; 44; 70 | 24; 29; 57 |
| `keccak256PreimageTracer` | the same | 2.9; 2.6; 19 | 52; 63; 97 | 26; 27; 55 |
| `erc7562Tracer` | the same | 3.2; 2.3; 20 | 116; 111; 156 | 57; 61; 98 |
| `trigramTracer` | the same | 3.7; 2.2; 21 | 114; 110; 155 | 33; 40; 67 |

A command's first 17 ms are the start of the process, of which two fifths are page faults. The slowest tracers are those that see every step.

| on loopback, three runs on a busy machine, ms | 10 peers and 10 blocks | 100 peers and 1,000 blocks |
| --- | --- | --- |
| `status --check`, when all is well | 41 to 73 | 160 to 243 |
| the gateway's `/health`; `/metrics` | 3 to 4; 2 to 4 | 4 to 16; 6 to 41 |

A check that finds a problem waits out its `--grace`. `cast run` agreed with the receipt on 29 transactions drawn at random, and Hardhat 2 read blocks.

## Windows

Debian 12 has Wine 8.0, which is too old for Go 1.26. It lacks `bcryptprimitives.dll`, so no Go program starts. With a stand-in for that library's one function, `verify` gave
the same bytes and exit codes as on Linux in six cases. `trace` then failed to open its socket, since that Wine refuses a control call that Go's `net` makes for UDP.
**So `trace` and `gateway` have not run as Windows programs.** Their socket code for other systems was built on Linux instead, and traced 300 blocks to the same bytes.

By reading, Windows' older console would have printed the colour codes, so colour is now used there only in Windows Terminal. That is untested.
