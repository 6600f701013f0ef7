# Two refusals that did not repeat

Each was tried once on real processes, with new and lasting command-line clients, after [the rota](a-rota-beside-the-window.md) and the fixes that followed it.

| seen earlier | tried | result |
| --- | --- | --- |
| stored blocks refused just after a partition, on many machines | 30 peers, with 21 cut off from the clients and from the rest, three times for 30 s | none of 1,643 traces was refused. But none was during the cuts either, so every block had a holder in reach throughout |
| `invalid_proof` while a whole network restarted | a devnet of 16, a quarter of them sending junk, restarted six times under 8 clients | 1,018 served, 17 `unavailable`, and no `invalid_proof` |

A client that is cut off from every holder is covered only in simulation, by `TestATraceEndsWithinFiveSecondsOfASpell`.
