# A review of the bounds on Ethereum's runs

A tester (a model) who wrote none of them tried the project's own `callTracer`, `erc7562Tracer` and transient storage, and the verdict on a halted check.
All ran as separate processes, beside geth 1.17.12, on three cores of a busy machine.

**One find:** [`ecrecover` ran on after a stop](bugs/precompiles-ran-after-a-stop.md). It is fixed.

| tried | result |
| --- | --- |
| 207 odd transactions with 7 sets of options, on Prague and on Amsterdam: reasons that are no text, panics, hashes at the edges of 63 and 64 bits, every precompile, colliding creations, undone logs, 2,500 transient slots across reverts, and the depth limit (on Prague) | all 2,898 traces equal geth's byte for byte |
| six random chains from Paris to Amsterdam, with delegations and much `TSTORE`, three of them with barely enough gas | 4,635 answers equal geth's, and none differs. The rest were refusals that the manual lists, or made geth crash. Three more chains could not be built: geth rejected a block of its own |
| up to 40 callers at once, on deep memory, 400,000 calls, many hashes, long reasons, and options of 4 MB | the gateway's peak was 386 MB, and no connection was broken |
| peers, on those blocks of up to 60 Mgas | at most 98 MB |
| refusals in those crowds | by 7.8 s, but for two crowds of 40 that shared the cores with another network: 8.2 s with `ecrecover`, before its fix, and 8.3 s with one `modexp` of a second, which cannot be interrupted. Neither was run again in that form. An 8.8 s was the caller's own encoding, and was 7.6 without it |
| 388 commands with timeouts of 5 to 150 ms, of which 38 ended at a bundle's part, and 86 callers who left a gateway just after its start | no ban, no `invalid_proof`, and every block was traced afterwards |
| the existing tests that those changes touched | as strict as before |

**Not tried:** chains from before Paris, a lying peer at the deadline, faults under load, WebSockets, and Otterscan's pages.
