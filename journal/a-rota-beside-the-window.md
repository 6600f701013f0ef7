# A rota beside the window

**Decision.** Backing off sets the pace of a search, and never stops it. [reading.md](../docs/protocol/reading.md#the-rotation) has the rules.

A search had one window, which was both its brake and its only way to ask. A peer that was silent or busy kept its place until another answered in time.
Each way for that to jam had got an escape of its own, and testers went on finding more. Now the window only says how widely to ask.
A rota asks each likely holder once in 3.5 s, and one busy peer in each 0.5 s, whatever the window. The escape for a new client's root peers is gone.

**The rule.** If one holder that can be found serves from time T, the read ends by T + 5 s. `TestAReadEndsWithinFiveSecondsOfAHolderServing` draws 3,000 worlds for it: new and lasting clients, pointers, bursts,
queues, slow lines, and peers that die, shed, stall or renege. Before the rota, 1,877 failed. With it, 648 still did, for these reasons:

| left | what was wrong |
| --- | --- |
| 648 | the rota knew only the shortlist, since the window loads the region |
| 646 | a holder that had answered was written off again for an earlier probe that was lost. And parts stayed with a dead reader while no answer was in time |
| 6 | busy peers took parts over from the one that was sending, and a lost read kept its holder from being read again |
| 1 of 12,000 | one staller after another kept the search content, so the rota never ran. It now runs whenever no parts flow |

**What it costs.**

| a search that is never served | before | after |
| --- | --- | --- |
| calls in 8 s, where all peers are dead or busy and no canary tells of an overload | up to 25 | 46 or 47, and three at most to any peer |
| datagrams in 10 s on a dead line | 74 | 87 or 88 |
| calls in a swamped network | up to 20 | the same |

The rule cannot be kept with 25 calls: 16 likely holders take 32 in two laps. So the limits of those two tests are now 48 and 90.

**What failed.** The first rota ran in an overload too, and made 45 calls to a swamped network. It now rests while canaries report queues, so an overloaded network is still refused early, though one holder may have room.
With resends beside it, a dead line met 117 datagrams.

**Left.** A holder that is on no shortlist, is not among the nearest 16 and has no pointer is asked only as the window opens.
