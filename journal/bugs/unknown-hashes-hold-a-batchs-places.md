# Hundreds of unknown hashes still failed the rest of a batch

**Found by** a tester, which was a model. Beside one dead peer, a gateway's batch of 1,000 hashes, half of them unknown, refused 185 of the 500 stored ones.

**Cause.** A search [gave up its place](hash-given-up-after-a-second.md) only when it would otherwise have ended, which is 1 s after it asked the dead peer. So 16 places got through about 120 such hashes before the deadline.

**Fix.** A search for a hash gives up its place once most peers have denied it, and the silent ones are twice as late as the slowest answer. When it ends has not changed.

**What failed.** Waiting until the calls were overdue took 0.29 s for a peer that had never been timed, and got through 416 of 500.

**Test.** `TestHundredsOfUnknownHashesNearADeadPeerFailNoOtherEntry`, in `internal/api/gateway`.

**Cost.** More searches are open at once, up to the existing limits: 1,024 in a gateway, and 512 in a list. An unknown hash still holds a place for the round trips that its denials take.
