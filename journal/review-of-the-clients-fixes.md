# A review of the fixes to the clients

A tester (a model) read the fixes to events, searches and the command line, and tried them on devnets of 6 to 20 peers, on three busy cores. Each row is one run, unless it says otherwise.

## What broke

- [A late block ended subscriptions](bugs/a-late-block-ended-subscriptions.md), and the libraries lost its events and later ones.
- [A trace that was cut short could say that it was whole](bugs/a-cut-trace-said-it-was-whole.md).

## What held

| tried | result |
| --- | --- |
| filters of ethers and viem, by HTTP and WebSocket, through five restarts of their gateway, a pause of it, and pauses of the peers | none of 6,143 logs was lost. 2,146 to 5,216 came twice, since a restart repeats the last answer |
| subscriptions of ethers, viem and web3.js through those pauses, one with a past `fromBlock` | each log came once |
| three filters that the last release had made | each gave what the node has, at the new gateway |
| 1,432 pending receipts while the chain grew from 56 to 131 blocks | all `null`, within 1.1 s. A transaction of the newest block was found each time |
| a filter and a subscription over 12 blocks of `MULMOD`, with a timeout of 1 s | each log came once |
| calls, traces, receipts and evidence that read `CHAINID`, with no attesters and a right or wrong ID | all `unsupported`. Logs, which need no replay, had the true ID |
| empty flags; `--evidence` on a link, a pipe and other evidence; a whole proof of absence; 14 kinds of saved response for `--hashes` | the result, or an error, and no file was destroyed |
| `--compare` with 12 of geth's traces under a `limit`, and with steps changed, added, or taken from the start or the middle | geth's passed, and the others differed |

The throttle cost a little where it was not needed, and caused no refusal. These are seconds for a history, and for the slower of two `eth_getLogs`:

| case | last release | now |
| --- | --- | --- |
| round trip of 0.6 s | 7.3, 2.4 | 7.9, 1.9 |
| round trip of 1.1 s | 14.4, 4.5 | 17.2, 5.2 |
| 0.3 s, and 5% lost | 5.4, 2.1 | 6.2, 2.0 |
| 0.6 s, and 8 of 20 peers paused | 10.4, 3.8 | 11.3, 5.5 |
| 12 heavy blocks | 1.4 | 2.1 |

The existing tests that the fixes changed are as strict as before. Where one expects something new, the manual says so.

## Only read

JavaScript's searches under a second history: an empty list rests on rows, whose headers are held against earlier answers too.

## Leads

- A proof of absence must now reach the reader's pin. Its author can still end it just before a transaction that is newer than the pin, and only the block in the message shows that: with a pin at 8, a proof up to 136 gave `not_found` for a payment in 137. Offline, nothing says how long the chain is.
- A fetch that always takes over a quarter of its time, as with many hops on a far line, would leave the throttle one slot for good. No network here was deep enough.
- ethers polls a filter only when a block comes. So on a chain that has stopped, the rest of a page that was cut would wait.
- Behind a balancer, `eth_getFilterLogs` at a gateway that lags could skip the blocks between its newest and the filter's start.
- A second `state --evidence` or `history --evidence` to one file is refused once the chain has grown, since its block differs.
- `--hashes` refuses Otterscan's pages, and a saved batch of responses.
