# A rush of new clients fed its own overload

**Found by** a run of 500 real peers and 3,000 new clients on a crowded machine, which refused up to 46%. A tester (a model) later saw a third refused just after a load, and suspected repair.

**Causes.**

- A client that was short of processor time blamed the holders. Replies that waited in its own socket looked stalled, so it read the same parts from others, and had yet more to read.
- A new client asked the second 16 of the root file's peers after 50 ms. It also took the hedges that those few turned away for an overload of the whole network.

**Fix.** The kernel stamps each packet, so a client knows how late it reads. A search adds twice that to its timeouts, and past 100 ms races no reads. Its refusal names its own machine.
Root peers are asked 16 in each 250 ms, and their refusals of hedges count for nothing.

**Tests.** `TestAStarvedClientAsksLittleMoreThanAnIdleOne` and `TestAStarvedClientNamesItsOwnMachineInARefusal`, in `internal/overlay/fetch`. The two changes for root peers have none of their own, and were not measured apart.

## On real processes

`reading/crowd.py` stores 512 blocks on 500 peers, and kills a tenth just as the load ends. These runs shared 32 cores with other work, which took about half.

| traces | build | refused | processor seconds of peers and clients |
| --- | --- | --- | --- |
| 1,800 new clients at once | before | 700 | |
| | after, three seeds | 0; **823**; 0 | 107 in 6 s; 133 in 11 s; 149 in 10 s |
| 600 at once, among 64 peers on 4 cores | before; after | 0; 0 | 24; 19 |
| 150 a second for 30 s, by 1,200 new clients | after | 0 of 4,500 | 307 |
| 500 a second for 40 s, by 4,000 | after | 4,573 of 20,000, and none from the 30th second on | 668 |

A new client's first trace and its table cost about 60 ms in all. So 500 of them a second need 30 cores, and that run had 16. Its refusals ended by themselves at the same rate of requests, once the clients had tables.
With the same load and deaths, and a rate that fits, none was refused. So I put the tester's refusals down to the newcomers, and not to copying in the background. That was not shown with copying switched off.

**Left.** Nothing sheds new clients, and one that has been served copies its table while others still wait.

On 32 cores that ran nothing else, none of the 1,800 was refused in three runs, and the longest waits were 3.6, 3.2 and 2.8 s. `1290f329` ran in turns and refused none either, with 7.2, 5.2 and 3.7 s.
So this script does not show the fault of the large run, which had real round trips and liars.

On such cores, 500 traces a second by 4,000 new clients began 1 s after the load and the deaths. None of 12,500 was refused, in three runs of `f39cbfca` and three of `1290f329`. They used 16 to 22 cores.
