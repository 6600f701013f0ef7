# With one dead peer, each unknown hash held up a list for 10 s

**Found by** the first run of the scripts that must pass. `unknown_hashes_narrow_a_list.py` took 79 s, where the fifth release took 12.

**Cause.** A search for a hash gives two signs: that its holders seem gone, which starts the search of the index, and that it only waits for a silent peer, which frees its place in a list or a gateway.
One `switch` read both. Since hashes began to use the first sign, that stands for the whole search, and hid the second.

**Fix.** Each sign is read by itself. The list takes 11 s.

**Test.** `TestASearchThatWaitsOnlyForADeadPeerSaysThatItLingers`, in `internal/client/light`. The list's own tests use a fake backend, so none had joined the two layers.
