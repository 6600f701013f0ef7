# `status` on a peer's machine

**Problem.** A router that filters by address admits any host that its peer has called, and peers call each other. So from a peer's machine, `status` had only each peer's own verdict.
Among 8 hosts, 4 of them hidden, it counted a fifth copy in about one run of 100: a hidden peer had no verdict yet, or had found no stranger and presumed that it was reachable.

| option | result |
| --- | --- |
| refuse to pass on a peer's machine | right, and useless to an operator who has no other |
| have dialers call each holder | exact where they are strangers, and it finds liars. Not enough alone: a peer that presumes pings everyone, so in a small network every dialer gets through |
| count only peers with the verdict *reachable* | mends the runs with no verdict, and not the presumption |
| the holder says whether a stranger has got through | exact for an honest peer, since it knows whom it has called. A liar says yes |
| **dialers and that word together** | 0 failures in 600 runs of the same case |

Only the last was built. The tests have a case that needs the word, and one that needs the dialers.

`status` asks 8 peers where they see it. Unless that is a peer's address, it is the stranger itself, and does nothing more. A bridge's census counts no copies, and skips all this.
A peer with no visitor may be sound, so a check that lacks only such peers exits with "cannot tell", and not with "scarce".

**Is it usable?** I expected sound small networks to have peers with no visitor. In 60 simulated ones (5 to 24 hosts, 4 seeds; new, restarted at once, and restarted in turn) there was none:
joining peers and the bridge are visitors. Six real peers, with the bridge and `status` on the first one's address, passed in 0.15 s, and in 0.16 s from another address.

**What that left.** The word [lasts 6 minutes](bugs/visit-believed-for-good.md), so a small network with no clients ends at "cannot tell". Among under 300 hosts, behind a router that filters by address alone, a liar passes,
and for that long so does a peer whose port was closed after its visitor. Partners from before a restart can also pass for visitors. No packet from inside such a network can tell.

## The check no longer passes there

The first option is now the default. No dialer can prove that it is a stranger: a lying holder can open its router to every host in its table, with packets that never arrive. That holds in a network of any size.
So a check that finds no problem ends at "cannot tell" if most observers see it at a peer's address. Problems are reported as before. `--beside-peer` gives the old answer to an operator who has no other machine.

One observer's word used to be enough, since it cost only dials. Now it would let one liar fail every check, so the most of 64 decide.

**Cost.** An alert on a peer's machine, or behind the same router, must move or add the flag. A census asks up to 64 peers where it is, in place of 8.

**Left.** The holder's answers also open such a router to a machine with no peer. Checks that follow each other within the router's memory can therefore miss a port that has closed, until the holder or its partners find out, which among five hosts they never do. The manual now leaves ten minutes between checks. `TestFrequentChecksNoticeAClosedPort` is expected to fail.

**Tests.** `internal/replica/census/reach_test.go`.
