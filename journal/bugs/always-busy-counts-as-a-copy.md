# Bridges and `status` counted a peer that told every client "busy"

**Found by** the model that [made audits look like reads](serves-only-auditors.md), which left it. It was shown with whole peers on the simulated network.

**How it showed.** With 4 of 8 peers that served only upkeep, `status --check` passed with "on 8 hosts". A bridge called a block stored on the receipts of five such peers.

**Cause.** One look cannot tell an overload from a pretence, and "cannot tell" was taken for "fine".

**Fix.** Both now compare the peer with the others, as repair does. One that turns clients away while most serve them is no copy.
A bridge still gives it its share, checks its every receipt, and has another host stand in. `status` looks three more times, a second apart, and still takes its word that a block exists, so nothing is called lost or published again.

**Cost.** An honest peer that is overloaded costs one more copy of what is written meanwhile, and 3 s of a census. A bridge places by itself the items for which a partner's quorum needs such a signer, in a general overload too.

**A regression, [since mended](slow-peers-called-failing.md).** A tester (a model) saw `status` count idle peers with `--upload-limit 100kbit/s` as failing, in 5 looks of 39, and in none before this fix. By the code, other peers' audits keep such a line's queue past the 0.4 s at which clients are turned away.
Longer pauses did not help (9 looks of 37), nor did reading only a head again (7 of 48). The fix stays, since a false "all is well" is worse than this false alarm. `blackbox/cases/operator/slow_peers_called_failing.py` shows it.

**What cannot be mended.** If most peers do it, or a bridge has under five other hosts, liars send exactly what overloaded honest peers send. To refuse them would let any overload stop new blocks, so they count, and they have shown the data.
`status --block` reads as upkeep, since it asks whose disk has a block, and a cache may answer a client.

**Tests.** `TestPeersThatTurnEveryClientAwayAreNoCopies` and `TestAPartnersSignersMustServeClients` in `internal/bridge`, with `TestAnOverloadStopsNoStoringAndMultipliesNoCopies` as their control.
`TestAPeerThatTurnsEveryClientAwayIsNoCopy` in `internal/replica/census`.
