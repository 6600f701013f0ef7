# Faults that testers found, and that are still open

The testers were models, and ran the program as separate processes. Each fault repeated, and its control passed. The causes are from reading the code. No fix has been tried, unless that is said.
The scripts are in `blackbox/cases`.

| script | how it showed | cause |
| --- | --- | --- |
| `lines/bridge_slow_uplink.py` | With `MBIT=1`, a block of 4 MB is not stored. [Faster lines are fixed](bug-bridge-slow-uplink.md) | The transport never paces under 1 Mbit/s, so it sends up to twice what the line carries |
| `writes/farewell_forgotten.py` | Of 7 peers two retired, one while a third was stopped, and the others restarted. The third then waited for the host that had gone. The release retires, since it [takes a network for small](bug-retire-while-cut-off.md) | Witnesses keep the farewells that they have heard only in memory |
| `writes/released_peer_retires_first.py` | The same wait, after a peer of the release had retired | It says no farewell |
| `writes/retire_on_full_xfs.py` | `retire` exits with "no space left on device" | XFS reserves blocks for even an empty file |
| `operator/old_backup_not_noticed.py` | A node started on a backup that the release had written, with no peer up, and signed a second history | Such a journal does not name its file, so it is the same in every bit as one that is being upgraded. No fix is possible without refusing the upgrade |

## Leads that were not followed

- At 3 Mbit/s a few blocks stayed unstored for minutes after their neighbours. With peers of 100 kbit/s that readers keep busy, 2 of 3 blocks were not stored in 60 s.
- `status` from a line of 256 kbit/s called 5 of 20 sound peers failing, once.
- A holder that passes audits and fails only proofs may keep a retirement waiting in a large network.
- Behind a router that filters by address alone, a holder in a small network may not notice that its port has been opened.
- With 21 of 24 peers down, stored hashes turned `not_found` after two minutes, once.
- A liar that sends junk with colliding references, and then falls silent, escapes its ban if no true part arrives.
- Retiring among 14 peers, half of them of the second release, stalled for 200 s in 1 run of 7, under overload. Drops among such peers have barely been tried.
- On a slow line, a batch of three receipts of one large block was refused in 1 run of 2, as on the release.
- A root file with no attesters shares no bans with the full one, and cannot tell another network's denials from its own.
- An audit of a long part can overflow a line that has just become slower, for about a second, and [slow a client's read](bug-late-pieces-lower-the-uplink.md).
- Peers that lie with remnants or gleanings of an epoch have not been tried on real processes.

## Tests that fail now and then

| test | how often | what is known |
| --- | --- | --- |
| `TestARestartOfEveryPeerCopiesNothing` | 1 run in 50 to 100 | too many new mirrors |
| `TestAPullGoesOnInsideABlock`, `TestANewcomerBeyondTheRadiusCopiesOnlyWhatLosesAHolder` | once or twice, at a load of over 100 | did not repeat in 72 and 13 runs |
| `TestMachines` | whenever it gets under half a core | [traced](bug-machines-test-under-load.md) |
