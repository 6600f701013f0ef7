# When a client's table is of the dead

**Decision.** Every second test of a silent line goes to the peer that last answered the client, or else to one from the root file. And no guide's word strikes a silent peer that has answered the client before.

## A live peer was never asked

The [outside check](outside-check.md) left a gateway one reachable peer of 20. That peer had the block, and the root file named it. The gateway still refused 5 of 64 blocks, and took over 2 s for 22 others.

A search that hears nothing suspects its own line, and asks one guide at a time, at doubling intervals. Its guides come from its table. The root file's peers are spared: they are no guides, and were asked only
when all of those had failed. With a whole table that is up to 23 guides, and a search has time for about 11. So a client that came back with an old table met the same fault, in a network of any size.

| option | verdict |
| --- | --- |
| ask 16 of the root file's peers at once, as a new client does | not built: in an overload that shows as silence, every client would turn on those few |
| one more call beside each test that fails | not built: about 9 more calls on a dead line |
| give every test to a peer that has answered | not built: a crowd can answer once and then fall silent, and so use up the tests |
| **give every second test to the last that answered, and then to the root file's** | no more tests than before, and a crowd can waste only half |

| on real processes, one run each | before | after |
| --- | --- | --- |
| blocks that take over 2 s | 27 of 56, up to 7.4 s | none of 64 |
| with 32 requests for lost blocks in flight | 5 of 64 refused | none refused; 1.5 s at most |

The outside check's `alone` passes on both seeds that had failed, and on a third. On seed 31 the simulated warm p50 and p99 stay at 140 and 248 ms, and the p99 after a mass death is 388, where it was 381.
A root file whose peers are mostly dead can still outlast a request: a search with a whole table tries about four of them.

## Silence became `not_found`

A peer that never answers counts against `not_found` only if most lists name it, since a liar can invent peers. But guides that have just started name only those whom they have reached, and three of them outvoted
the client's own table. One request of 9,954 was so refused, in a partition during which all peers restarted. The planner's model gives the same verdict with 11 of 23 members silent; the drill itself was not run again.

The first cure believed a slice that was copied in the last 20 minutes, whatever guides said. It failed the outside check in CI: an unknown hash was `unavailable`, after the whole timeout.
A client's table may hold a liar's inventions, and those then counted as silent holders. So I started 40 gateways for each of three devnets of 20 peers, half of them dishonest. Each traced eight blocks, and then asked for two unknown hashes.

| a silent peer is believed if | `unavailable` in place of `not_found` |
| --- | --- |
| most lists name it, and only then (`eaef0ae`) | 0 of 240 |
| or the table has it, and the key's slice is fresh (`f0079bd`) | 19 of 240 |
| or the table has it, and its own slice is fresh and undisputed | 6 of 240 |
| **or the client holds a token from it** | 0 of 800, on five devnets |

I had guessed that disputed slices were the whole cause. But two copies count as agreeing if they differ by one peer, and in a small network that is one invention for each slice.
A token is the client's own evidence that a peer exists, and needs no rule about age. It protects less: a peer that the client has never called can still be struck.
So **a new client can still get `not_found` while a whole network restarts**. The cure is probably at the peers, which should not deny until most of their address book is back.
