# `status --block` found no holder of a sound block, and exited with 0

**Found by** two testers, which are models, on real processes: from a line of 2 Mbit/s, and for a block that takes seconds to replay.

**Cause.** It read from all holders at once, gave each a fixed 6 s, and took a timeout for "no holder". That time included its own line and its own replays.

**Fix.** It reads as a census does: time for each byte that comes, none charged for its own checks, and fewer reads at once while its line is full. Peers that were late or busy are listed apart. With only those, or too slow a line, it exits with 1.

**Tests.** `TestHoldersAreFoundFromASlowLine`, and `test/system/cases/repairs/slow_replay_fails_audits.py`.

**Cost.** Reads begin once the search for peers has ended, so dead peers and stallers together cost about 7 s more. Of those, 5 are for a second try: without it, the test missed one holder in one run of five.
