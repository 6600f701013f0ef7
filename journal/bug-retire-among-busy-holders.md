# A retirement stood still while clients kept the holders busy

**Found by** a tester, which was a model, on real processes, in trying [the fix for peers that serve only auditors](bug-serves-only-auditors.md). Among 9 peers on 1 Mbit/s with 16 readers, one had proved 3 of 15 shards after 330 s, and said that more hosts must join. Before that fix it retired in 149 s.

**Cause.** A proof's sample had to be served as a client's read, by every holder and for every shard. A holder that turned it away a few times lost its place.

**Fix.** Whether a holder serves clients is a fact about the holder. Once it has served one proof's samples, those that it sends only as upkeep pass for 5 minutes. Turning a proof away costs no place, since audits judge that.

**Test.** `TestAPeerRetiresAmongHoldersThatTurnMostClientsAway` ends in 16 s. Without the fix, 13 of 16 shards were left after 2 minutes.

The first case then ended in 188 s.

**Left.** With 48 readers it took 350 s in one run, and had not ended after 540 in another, where it had retired in 159 before either fix. Holders that turn every client away look just like liars that serve only auditors, so the copy is kept.

**Cost.** A liar need serve one sample in 5 minutes. With repeated proofs, it needed little more before.
