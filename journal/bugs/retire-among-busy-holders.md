# A retirement stood still while clients kept the holders busy

**Found by** a tester, which was a model, on real processes, in trying [the fix for peers that serve only auditors](serves-only-auditors.md). Among 9 peers on 1 Mbit/s with 16 readers, one had proved 3 of 15 shards after 330 s, and said that more hosts must join. Before that fix it retired in 149 s.

**Cause.** A proof's sample had to be served as a client's read, by every holder and for every shard. A holder that turned it away a few times lost its place.

**Fix.** Whether a holder serves clients is a fact about the holder. Once it has served one proof's samples, those that it sends only as upkeep pass for 5 minutes. Turning a proof away costs no place, since audits judge that.

**Test.** `TestAPeerRetiresAmongHoldersThatTurnMostClientsAway` ends in 16 s. Without the fix, 13 of 16 shards were left after 2 minutes.

The first case then ended in 188 s.

**That was not enough.** With 48 readers it took 350 s in one run, and had not ended after 540 in another, where it had retired in 159 before either fix. Holders that turn every client away look just like liars that serve only auditors, so the copy is kept.

**Cost.** A liar need serve one sample in 5 minutes. With repeated proofs, it needed little more before.

## Holders that turned every client away

**Cause.** On a full line, each gap goes to whoever asks at that moment, and a proof asks every 45 s. A spot check was worse off still. It expects a long reply, so the transport
turned it away from 250 ms of queue, while other reads kept the queue at 400.

**Fix.** A holder gives a host that it has turned away for 20 s [a turn](../../docs/protocol/reading.md). A spot check that is turned away unread asks once more, expecting a short reply. The rules for passing are as they were, so a liar must still serve a client's read.

**Rejected on paper.** To let the limit on the queue grow with a caller's wait: among 48 hosts that all wait, the queue would grow to seconds. One turn at a time for whoever comes first: a seldom caller loses that race too.

**Tests.** `TestAPatientHostIsServedOnAFullLine` failed 4 runs of 4 before, and 4 of 4 with turns alone. `TestTurnsKeepToTheirShareAndComeToEveryHost` bounds what they take. With 48 readers, the real retirement ended in 132 s, in one run.

**Cost.** In a lasting overload, an eighth of a line goes to reads that find up to 2 s of queue. In the first test the others' reads took 1.2 s in the median, with turns and without.

## Holders that give no turns

Those of an earlier release give none. Nor does one that is short of processor time, which serves a few clients by chance.

**Cause.** A proof tried each sample once, and needed luck with every kind of item in the same try, once in 45 s.

**Fix.** A holder that has not served its samples is next asked up to 20 more times for each, 0.4 s apart. A refusal costs it one packet.

**Test.** `TestAPeerRetiresAmongHoldersThatServeOneClientInSixteen`.

**Cost.** A repeated proof can take 8 s longer for each kind of item.

**Left on purpose.** A holder that serves no client at all is no copy, so a retirement that needs it waits.
