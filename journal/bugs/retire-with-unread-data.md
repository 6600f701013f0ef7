# A retirement left out what the peer could not read

**Found by** two testers, which are models, on real processes. The project's own records had the smaller capacity.

**How it showed.** After read errors, or with files of the wrong owner, a last holder listed nothing and retired in seconds. A drop took set-aside bundles with it.
A start with a smaller capacity dropped shards with no proof at all.

**Cause.** Repair knew only what the store listed, and the store made room by itself.

**Fix.** This is repair's side. The store names what it has and cannot serve, and a proof covers those items too: each holder must show them by their fingerprints.
Bytes of unknown content hold the shard back until they can be read. A peer over its capacity has negative room, so it yields its farthest shards, and drops them as any surplus.

Letting any fault of the disk hold back a retirement was weighed. A full or failing disk is a good reason to retire, and that would never end.

**Cost.** A folder stays over its capacity until 8 owners have its surplus, which in a network of under 9 hosts is for good. A peer whose unread data nobody else has never retires, and says so.

**Tests.** `TestALastHolderDoesNotRetireWithDataThatItCannotRead`, `TestAPeerRetiresOnceOthersHaveShownWhatItCannotRead` and `TestAPeerOverItsCapacityHandsShardsOverBeforeItDropsThem`, in `internal/replica/repair`.
