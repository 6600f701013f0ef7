# The field's words

The code had a vocabulary of its own, which a Go engineer who knows DHTs and storage could not read.
A count of the words in all identifiers showed which. Some, such as *doubt*, had several meanings.

Each now has the usual term, in code, comments and the manual. Flags, JSON fields, metrics and formats are unchanged, so `crowded_shards` stays.
Older entries of this journal use the old words:

| was | is |
| --- | --- |
| patience | timeout. One that only brings in other peers is a soft timeout, and a search's wait for a silent holder its grace period |
| `mostX`, `leastX`; a rest | `maxX`, `minX`; a backoff or cooldown |
| crowd | Sybil cluster, unless it is a crowd of clients |
| doubt | suspected loss (store), distrust (repair), discrepancy (index), disputed or unreliable (fetch) |
| stump; remnant | partial read; partial bundle (fetch) or partial epoch (history) |
| the package `way`; to ask the way | `peerselect`; to ask for a referral |
| laggard, aloof, toils, sheds | straggler, distrusted, `isLate`, `refusedRead` |
| stocktake; roll call | reconciliation; liveness check (bridge) or rollback check (node) |
| guise, hearing, patrol | covert check, fork check, background scan |
| rota, strain, spell, hearsay | rotation, retry budget, interval, gossip |
| canvass, gleanings | poller, recovered hashes |
| door, lobby, brake | gate, connection limiter, throttle |
| errand, weather, gist | index query, conditions, table metadata |

Three further packages were weighed, and not made. Bulk pulls share the blob cache and the sizing of requests with clients' reads,
and would need a third package for those. Bans share their lock with the start of every call. The estimator is one short file of the call runner's methods.
