# Peers condemned an honest peer at a liar's old address

**Found by** a tester, which is a model, on real processes.

**How it showed.** A liar stopped, and an honest peer with a new key started at its address. Every partner marked it as failing and doubted it, so it stopped copying, and shards stayed on 7 hosts.

**Cause.** A shunned address fails a call before it is made, while an appeal clears the new key. An audit took that error for a lie, which is six strikes.

**Fix.** The fetcher tells a shunned address from a banned identity. An audit that meets the first is excused, as for a busy peer, and is made again after the appeal. It costs nothing.

**Test.** `TestAnHonestPeerAtALiarsOldAddressIsNotCondemned`, in `internal/replica/repair`.
