# Spare time, and why a tenth had no mirrors

**Problem.** Before any fault, [a tenth](tenths-of-today.md) had a p50 of 225 ms and its cores were 77% busy. Its blocks ended with 0.0 mirrors.

## What was wrong

An instrumented tenth and `experiments/scale/calm` agree. The rig has 192 peers on four cores, with a fifth of the data.

- **The share was at its least all along.** Peers pulled 13 KB/s each and sent 69. So the first guess, that the share had grown until the core was three quarters full, was wrong.
  Polls, nudges, plans, audits and pings filled the core, and copying was 8% of the peers' time.
- **On a core that is half full, a tenth of the samples show a queue by chance.** A share that halves in 1 s and doubles in 10 then never rises. It stayed at 60 KiB/s in the rig with no client at all.
- **Mirrors never had their turn.** Of a peer's 43 places, 35 were *behind*, and only 16 lacked anything. The rest were checks of smaller copies, at some 15 listings each, and every place went before any mirror.
- **Spare copies passed them.** A mirror waited while a place was being synced, or while replies were late, and a spare copy did not. Late replies counted even if 26 hosts answered in time, which was so in three plans of ten.
- **The choice came late.** It began only when a backfill was taken to be over, 90 s after its last write, and then needed a second look.
- **The lab's stage ended on a false zero.** A peer that had not looked had none due, and neither had one whose mirrors were empty spare copies. The lab also had each peer walk its folder every second, for 5% of their time.
- **Part of the 0.0 is the meter.** `mirror_copies_mean` leaves out a mirror that lies in the region, since that is a spare copy and is counted with the others.

## The first cure

The share halved on a half-full core while the peer had clients, and was bolder without. A client is a read with a warrant, which audits lack.
Each row is one run of the rig, with 180 s between the load and the traffic, beside other work on the same machine. Rows after the first also have repair's bound on calls.

| | mirrors filled, of those chosen | spare copies filled | peers' part of a core in the traffic, % | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| before | 1.4 of 3.8 | 7.8 | 70, falling to 51 | 174 / 536 |
| the share follows clients, and the choice is made early | 3.2 of 3.6 | 15.7 | 52 to 23 | 156 / 468 |
| and offers of spare copies are paced, and checks go last | 3.7 of 5.0 | 12.8 | 71 to 35 | 168 / 578 |
| and those get an eighth of the share | 3.0 of 3.6 | 12.2 | 71 to 34 | 169 / 483 |

The rig cannot tell the last three apart, and the simplest did best. Its data are so few that all spare copies are made before the traffic. At full weight they are as large as the load.

**On a tenth it failed:** 0.3 mirrors a peer, cores 68% busy in the calm, and a p50 of 220 ms.

- **Places still went first, and never ended.** Fifteen of a peer's places owed checks to their holders, at three seconds of round trips each.
- **A third of the peers saw no client,** in the middle of the traffic. That is more than the liars, whom clients avoid. They stayed bold, and filled the core for all the others.

## Lanes

So mirrors have a share of their own, and only that is bold: it is work that ends. The usual share halves on any half-full core. [repair.md](../docs/protocol/repair.md#every-other-gap-is-spare-time-work) has the rules.
A liar that poses as a client only ends the boldness. These runs have 128 peers and half of the real weight, one each.

| | mirrors due a peer when the traffic begins | polls and nudges a second a peer, a minute before | peers' part of a core in the traffic, % | p50 / p99, ms | honest copies; mirrors |
| --- | --- | --- | --- | --- | --- |
| the first cure | 1.2 | 4.2 | 71 to 30 | 165 / 526 | 10.3; 0.14 |
| a lane for mirrors | 0.2 | 3.3 | 56 to 29 | 164 / 492 | 10.7; 0.25 |
| and only that is bold | 0.3 | 0.9 | 40 to 31 | 159 / 498 | 9.8; 0.41 |

**A tenth with the lane, and every share still bold, missed too.** Its disks grew by 2.7 MB/s a machine, but 6 mirrors a peer were still due when the traffic began, and the calm p50 was 210 ms.
The second look at the hints names them about two minutes into the four, and some 40% of the peers owe nearly all of them.

**It costs spare copies.** On a core that stays half full they come at 16 KiB/s, so a region of 16 takes hours. Small gaps in places close as slowly, and in the last run peers took 43 places in place of 40 meanwhile.

## Tried and dropped

- **Checking a smaller copy only once it stands still.** On a growing chain it never does, so an item that it alone has would stay there.
- **An eighth of the least share for spare copies.** That broke the promise that gaps shrink by 8 KiB/s.
- **Growth four times as fast without clients, and the usual fall.** The peers of a machine then swung together over five halvings, and its core idled in between. The fall is now slower too.

## Not mended

Repair's own part of a real load is 8% of the peers' time. Audits add a tenth of the packets: each partner's first reads a whole bundle with its code, and to put those off would only take the time from mirrors.

A repaired MB costs no less than before. `repaircost` gave 126 and 113 ms, against the release's 106, all beside other work. Pulls at both ends are under a quarter of that, and packets, the scheduler and garbage half.
After deaths, peers made five syncs a second that brought nothing: each owner checks every smaller copy.
A pull that ends within a second is charged only for its new items, and not for their code or for items that the peer had.
