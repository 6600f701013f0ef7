# A peer that lost its port could take a quarter of an hour to find out

**Found by** CI: `TestAPeerThatLosesItsPortIsFoundOutAndComesBack` passed its 10 minutes in 2 runs of 32, with a filter by address among 60 peers.

**Cause.** The proof takes 15 missed strangers with no host in common. The peer pings every host of so small a network in 3 minutes, so strangers are few, and most are so for under a minute.
It wasted them in three ways. It asked relays and dialers that had had a part in a miss already. Its relays were hosts that were about to become strangers. And a check in 45 s could miss the whole window.

**Fix.** After a miss it prefers relays and dialers that have had no part in one, and in a small network the relays that it has called last. After two, it checks four times as often. The proof is the same.

| change | runs over 10 minutes |
| --- | --- |
| none | 2 of 32 |
| relays and dialers with no part in a miss | 1 of 48 |
| and relays that were called last | 1 of 45 |
| and checks four times as often | 0 of 80; the longest took 8 minutes |

Liars can choose to be called last. So that rule holds only among under 64 hosts, where a proof takes over a quarter of them.

**Tests.** That one, and `TestRelaysAfterAMissWasteNoStrangers` in `internal/overlay/reach`.

**Cost.** A peer in doubt has a dial sent every 11 s, until a stranger gets through.
