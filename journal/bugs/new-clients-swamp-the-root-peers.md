# New clients kept the root file's peers from serving anybody

**Seen.** 500 new clients asked 12 peers on one core for 2,400 traces a second, with no ramp. Once, 28 a second were answered.

**It is real, and needs only less processor.** With the whole core, 1,150 to 2,130 a second were answered after the first 2 s. With twelve busy loops beside the peers, which leaves them half of it, the load collapsed in both runs.

| answers a second, in each 2 s | |
| --- | --- |
| before, seed 3 | 70, 5, 13, 25, 68, 100, 180, 653, 1,018, 1,202 |
| before, seed 5 | 33, 0, 0, 0, 7, 0, 38, 22, 75, 16 |
| after, seed 5 | 278, 777, 719, 676, 865, 570, 943, 949, 920, 205 |

The machine was shared, and the lab ran up to 6 s late in the second row and 2 s in the third. No answer was wrong.

**Cause.** A client learns of an overload from canaries, which it draws from its table. A new client has none, so it never held back. Each of its searches asked all 12 peers for 10 s, and five more began each second.
In a profile the peers spent about half of their time sending from the loop that receives, which says "busy", and 7% serving. So no client got the table that would have ended it.

**Fix.** A client with no canaries, which three peers have turned away, runs one search at a time until one is served. The load then follows the number of clients, and not the rate of their requests.
In the first 2 s, a request sent 9 KB in place of 78.

To count the root file's peers as canaries was weighed. It would refuse requests after 2 s whenever those few are busy, though the network is idle.

`TestANewClientThatIsTurnedAwayAsksOneSearchAtATime` holds it. Separate processes that each trace once are not held back.
