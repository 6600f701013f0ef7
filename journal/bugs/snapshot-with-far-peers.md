# A node on a snapshot signed a second history if the other peers were far away

**Found by** a tester, which is a model, on real processes.

**How it showed.** A disk with the node and its only bootstrap peer was rolled back. The nine other peers were 0.6 s away. The node started, and two blocks 139 then verified under one root file.
With two bootstrap peers on that disk, it did so too.

**Cause.** [The earlier fix](snapshot-with-bootstrap-peer.md) had one deadline of 2 s for three steps: the near peer meets the others, it names them, and they answer. When that ran out, the near peer's own answer counted.
Two such peers name each other at once, which ended the search. And a peer that was busy, or reset the call, was not asked again.

**Fix.** Nothing bounds the whole. Each peer is asked until it answers, or for 6 s from when it is named. Each "busy" renews that, up to 30 s.
A bootstrap peer is asked for others until it has named 8 hosts or 16 addresses, or for 6 s from its first answer. Whoever is at a named address will do, since a checkpoint proves itself.

**Tests.** `TestSignedHearsFarPeersOut`, `TestSignedLooksPastPeersThatStartedTogether` and `TestSignedAsksAgainAPeerThatTurnedItAway` failed before. `TestNeitherTheDeadNorALiarHoldSignedUpForLong` guards the other side.
No test has a busy peer. On real processes, 12 boots of 12 were refused in each of three forms: 0.6 s, 1.2 s, and two peers on the disk.

**Cost.** A start takes 6 s, where it took 2 at most, if a peer that is asked is down, or in a network of under 9 hosts. A liar can add 42 s by answering late and naming a busy peer, and a silent name server 40 s.

**Rejected.** Refusing to start while a named peer is silent: tables always have dead peers, and a liar could invent one.

**What cannot be told.** Peers that are cut off for all that time look dead, and [a restart must work without peers](rolled-back-signers.md).
