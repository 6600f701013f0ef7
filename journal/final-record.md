# The records after the last fixes

## At f3aef3ed

The load and checker are those below, on 12 cores in place of 16. Three small changes came later: to the mark of a new attester, to the choice among slow holders, and to a downlink's pace.

| | |
| --- | --- |
| answers equal to the archive's | 125,955 in 1,800 s of faults; 132,839 in all |
| wrong answers | 0 |
| confirmed items lost | 0 of 25,367 |
| honest peers banned | 0 |
| refusals with a holder in reach | 24, all but one with the cores over 90% busy (the median was 59%) |
| retirements | 144, 146, 215, 217 and 298 s |
| peak memory, MB | peer 84, gateway 347, node 498, bridge 738 |

So the promise that a stored block stays retrievable broke. All but one of those requests were for state or calls. Five came in the minute of the long partition's end, and 19 in one later minute. They fit the known issue `late-calls`, and were not traced further. The cores differ, so the rise from 1 does not show a new fault, or rule one out.
The checker also excused 29 refusals with no holder in reach, 17 of state in a partition or while all peers restarted, and 4 of a block of 280 million gas.

## At ad2a3a67

Models wrote the harness and its checker, and another model checked this record. One promise broke, once: a stored block was refused.

One change came later, to a browser's lookups, which this load does not use. Commit ad2a3a67 ran on 16 cores of one machine: a node, 4 attesters, 7 bridges, 28 peers growing to 40 (8 dishonest), 3 gateways, and Go, JavaScript and command-line clients. Programs were killed, paused, cut off, wiped, rolled back and given full disks. There were also slow lines, rotting bits, reorgs, heavy blocks, partitions of 20 and 100 s, a kill of every peer, and 12 deaths at once.

| | |
| --- | --- |
| seconds of faults | 1,800 |
| answers equal to the archive's | 123,621 amid the faults; 130,567 in all |
| wrong answers | 0 |
| confirmed items lost | 0 of 25,372 |
| honest peers banned | 0 |
| refusals with a holder in reach | 1, at 1,587 s, with the cores 41% busy (the median was 32%) |
| retirements | 59, 101, 118, 141 and 149 s |
| peak memory, MB | peer 74, gateway 348, node 382, bridge 413 |

That refusal is the product's fault. The Go client was refused a block on 8 peers, 1.6 s after it was stored. It had asked just before as well, and both requests timed out. From the code, they shared a search that does not ask deniers again if the client's checkpoint lacked the block. A small network [repeated the earlier request's refusal](bugs/asked-just-before-stored.md).

The checker excused three things. A gateway refused a block of 280 million gas as too much work, and the command then traced it. Three unstored blocks were refused as `invalid_proof`, which the protocol allows but which misleads. At the end, 21 new items had only 6 or 7 copies. It does not count the 811 refusals of data unconfirmed when asked for, or failures during a client's own fault.

Not checked: power loss, routers, upgrades, browsers, overload, crowds, amplification, bandwidth limits, altered evidence, two signed histories, a ban for every lie, and scale. The archive is the same program, so agreement with geth is not checked either. Copies are counted every 20 s, too coarsely for the 45 s rescue. State's holders are judged without the index. A batch whose connection breaks goes unrecorded.

The same load ran earlier at 619faac5, on 9 cores. It gave 127,084 right answers in 1,800 s of faults, with none wrong, nothing lost and no honest peer banned. It had 842 refusals with a holder in reach. All but 7 came with the cores over 90% busy, and 731 in the 40 s after the long partition. One gateway reply was late. Retirements took 52 to 536 s, and a peer reached 83 MB. Three false alarms in the harness were then mended, and two faults made harder. The cores differ, so the fall in refusals does not show a fix.
