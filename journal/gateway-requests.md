# The memory of a gateway's requests

The first half of this was replaced by [one budget](gateway-budget.md).

**Decision.** Bodies of over 32 KiB share 20 MiB, and wait for it in order. Shorter ones never wait, and are bounded by the number of connections:
1,024, of which the longest idle or sending gives way to a newcomer.

## The problem

The gateway read a whole body, of up to 5 MiB, before the request waited for one of its 256 turns. Nothing limited connections, and each could also hold 1 MB of headers.

Each row is one run of a real gateway on loopback. The senders stop one byte short. A short request is sent as soon as they have connected, and another 4 s later.

| senders | peak before, MB | after | the two short requests before, ms | after |
| --- | --- | --- | --- | --- |
| 300 of 5 MiB | 1,768 | 63 | 31, 2 | 43, 2 |
| 4,000 of 256 KiB | 1,578 | 180 | 109, 1 | 2,057, 2 |
| 4,000 of 32 KiB | 294 | 155 | 33, 2 | 2,930, 2 |

## Options not built

| option | why not |
| --- | --- |
| take a turn before reading | 256 slow senders would hold every turn, and 1.3 GB |
| one budget for all bodies | four slow senders would keep every request out |
| take room as the bytes come | half-read bodies could wait for each other, or honest ones be refused where they can wait |
| stop accepting at the limit on connections | 1,024 idle callers would keep all others out for 2 minutes |

## A refusal that never arrived

The first version answered 413 from the announced length, and closed with the body unread. Three callers in four then got a reset in place of the answer.
The tests ran on pipes, which have no resets, and the outside check found it. A refused body is now read and discarded first.

## What is left

A connection has 1 s to send its request, so that a burst of honest callers does not close its own. A flood of slow callers is therefore worked off at 1,024 a second, and
a newcomer waits behind it, as the last column shows. Four senders who keep stalling long bodies delay other long ones by up to 7.5 s each time.
Parsing makes a few copies of a body, which the 20 MiB does not count. A caller that reads its answer slowly keeps its turn and its room, for up to 30 s a MiB.
