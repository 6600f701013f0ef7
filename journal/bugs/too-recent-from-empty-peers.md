# Peers with no history made stored blocks `too_recent`, and stored hashes `not_found`

Found by a tester (a model). Wiped bootstrap peers came up before the others. Blocks past the root file's pin were `too_recent`, and a gateway gave the pin as `latest`. The tester suspected the denials, and a test showed them.

**Cause.** "Behind" was taken for "knows nothing newer", though a peer with no checkpoint says the same. And a peer with an empty disk denied every key after 45 s, though it had never heard of the chain.

**Fix.** A client asks a peer that is behind whether it has any checkpoint, and takes one that has none for silent. A peer denies nothing until its history has reached the pin.

**Cost.** One more round trip to a peer that is behind. Until a new network's first bridge has run, a gateway has no `latest`, and unknown hashes are `unavailable`.

**Tests.** `TestPeersWithNoHistoryMakeNoBlockTooRecent`, `TestPeersWithNoHistoryDenyNothing`.
