# A review of the fixes to the follower, the feed, anchoring and the root file

A tester (a model) that wrote none of them read the changes, and tried them on separate processes, with geth 1.17.12, on three busy cores. It found [one bug](bugs/an-old-genesis-file-took-a-fork-from-the-root-file.md), which is fixed.

## What held

| tried | result |
| --- | --- |
| around a fork that brings `depositContractAddress`: the root file lost, the follower's folder lost, both lost, and two attesters restored from their keys that get the root file late | new blocks were served, under the same root file. With both lost, nothing is signed until the published file is back and the folder emptied again |
| the same, on folders that `a598475b` began, with its peers, bridge and gateway | the same |
| `anchor` twice, a fork, `pin` and a raise to 3 peers a host, beside a running follower that then lost its root file or its folder, 7 times | no writer undid another, and every block stayed readable |
| 68 random blocks of writes, destructions, reverted destructions and creations at one address, up to 7 to a block | 60 histories of 5 slots, by the command and the gateway, equal a model that was checked against geth's state |
| a slot set 3,000 blocks before its destruction | listed in 1 to 4 s, also with `--timeout 300ms` |
| 120 readers of a 7 MB block, paused, or at 50, 600 or 1,500 kB/s | each new block was served within 6.1 s. The follower's peak went from 276 MB to 1.5 GB, of which the feed's bound of 256 MB explains only a part |
| peers with IPv4 and IPv6, each in its own namespace | attesters waited with 3 and 4 peers, and signed with 6. Those of `a598475b` signed with 3 |
| `packaging/test-units`, 3 times, and all of `test/ethereum/run`, once | passed |

## The tests that had been changed

| test | verdict |
| --- | --- |
| `TestWhatANodeCallsFinal` | its two changed cases fail under mutation. But the old ones were then tested nowhere: a lasting rate limit could pass for a missing `eth_config`, and a block needed no hash. Both have tests again |
| `TestAnAttesterReadsAPartOfOverAGibibyte` | stricter: it goes through HTTP, and fails with no allowance, or twice as much. No test covers the line that gives an attester its allowance |
| `TestExportedFilesAreImported` | stricter: it fails without access lists, and without withdrawals |
| "the index finds each transaction when all holders of its locator are dead" | stricter in what it asks, which is all 12 and not one. It fails if the client never asks the index. Some holders now lose the locator and live |

## Leads that were not followed

- `manual.test.mjs` gives a new peer 300 s to fill. On busy cores its three waves took about 240, 190 and 190 s, and repair may leave spare copies for 9 minutes there.
- Whether the follower's memory still grows with more than 120 slow readers.
- After Amsterdam, geth's `eth_config` does not show when a blob fork begins. So a genesis file with the right schedule and the wrong time may pass.
- The follower's unit keeps `--root-out` beside `--data`, so one lost disk takes both. Only a backup then has the root file's first settings and its pin.
- An attester counts a peer at the lowest address that answers. Peers that also answer at one shared address count as one host, as six did on loopback.
- A page of a slot's history may wait for a look back that it does not need, which a replay past the page's end began.
- Sybil clusters were only read, and not run.
