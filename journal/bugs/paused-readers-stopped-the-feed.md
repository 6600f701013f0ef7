# Three paused downloads stopped every bridge

**Found by** a tester (a model), on `a598475b`.

**How it showed.** One connection for each of the follower's cores asked for `parts/BLOCK`, and read nothing. No bridge got a block until they closed.

**Cause.** The parts were written to the socket from within one of the places that bound computing.

**Fix.** A place is held to read 256 KiB of parts, and given up to write them. The feed's other paths wrote outside their places already.

But on every path, Larchain's too, each of 1,024 paused readers could keep an answer of 14 MiB in memory. So strangers' answers of over 256 KiB now share 256 MiB.

| when that is full | result, by reasoning |
| --- | --- |
| refuse the newcomer | 18 paused readers stop every large block, as before |
| a deadline on each write | the same until it passes, and it also cuts slow readers when there is room |
| cut the oldest answer | on a slow line, honest retries cut each other for ever |
| **cut those that have taken a second over 256 KiB, and otherwise refuse** | to keep the room, a stranger must really download about 40 Mbit/s, or keep asking |

The second is a threshold because TCP cannot tell a slow reader from one that has stopped. Attesters are exempt: they read only as fast as they replay.

Beside 400 paused readers of an 11 MB block, half on each path, a real follower peaked at 1.2 GB, and the next such block was served after 6 s, in one run. That is the room, the parts behind it, and garbage.

**Cost.** One turn in the queue for each 256 KiB. A stranger who keeps the queue or the room full can still delay bridges, which show no pass.

**Tests.** `TestPausedReadersCostOnlyThemselves` and `TestAnswersThatWaitForTheirReadersAreBounded`.
