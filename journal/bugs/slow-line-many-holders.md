# A client on a slow line fetched a large block several times over

**Found by** two testers, which are models, on real processes.

**How it showed.** On 7 Mbit/s, a gateway refused a block of 2.8 MB after 6.6 MB had come from 8 holders. One holder alone sent it in 3.5 s.
On 1 Mbit/s, a transaction with 3.2 MB of code was refused after 150 s, where the line needs 26.

**Cause.** The planner takes any line to carry 40 Mbit/s, so it blamed each slow or pausing reply on its sender, and gave the same parts to one more.
The first read ran on in case it won. Each new read made all the others slower. Gathering code had the same fault: it asked for 2.3 MB at once, and gave up if no reply had ended in 2 s.

**Fix.** The planner notices when a fetch fills its own line. It then judges no read, and leaves each part to one sender. A staller costs nothing while the line is full, and is judged once it has room.
Senders can feign the signs, so other holders still get trials. A gathering asks for about a second's worth, and counts arriving bytes as progress.

Losses alone were the first sign tried. A router that queues 2 s drops nothing for long, so late answers count too.
The first gathering that never gave up was five times slower among 8 slow holders than the one that did, since that went on to a fast one. It now asks every holder that is known.
Stallers also used up its second's worth, and cost a second more than before, until unanswered requests were left out of that.

A fetch that ran out of time also kept nothing, so a gateway's callers could never get a block that its line needs over 8 s for. A client now goes on from what the last try has left.
That is in memory, so `trace` still starts afresh. A part that is all data, and too long for one try, still needs a longer timeout.

Reading the code showed one more fault: a restart of the transfers dropped an unanswered read, and then waited for that holder's answer for good.

**Cost.** The signs take a second or more, so a slow line still carries a short item two or three times. In simulation, 3 MB take 1.2 to 1.7 times what the line needs, and up to 2.4 behind a queue of 2 s. They took 2 to over 6.
The two cases now take 3.8 to 5.3 s, and 33 s. A fetch that ends within a second is planned as before. What is left of failed fetches takes up to 15 MiB.

**Tests.** `TestASlowLineCarriesALargeItemAboutOnce`, `TestTriesThatRunOutOfTimeAddUp` and `TestSlowHoldersDoNotPassForASlowLine`, in `internal/overlay/fetch`; `TestAHolderWhoseReadARestartEndsIsAskedAgain`, in its `plan`.
