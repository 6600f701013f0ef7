# `status --check` did not say `full` of peers with the default capacity

**Found by** a tester, which was a model, on real processes. The bridge had stopped for good at `no_room`, with 178 MB free on each of 6 peers of 5 GB. `status` counted 6 hosts with room.

**Cause.** A peer yields shards, and refuses their items, once under 4% of its capacity is free. But it told a census all its free bytes, of which that asks for 1 MB. The tests had peers of 8 and 16 MB, whose 4% is less.

**Fix.** A peer tells what is free beyond those 4%, and nothing while it retires. One of an earlier release answers as before.

**Test.** `TestCheckFailsOnAFullNetworkOfLargePeers`, in `internal/replica/census`.
