# With an old root file, the peer named by `--bootstrap` was seldom asked

**Found by** a tester, which was a model. With the root file's 32 peers gone, `latest` was refused to a tenth of new clients, also by gateways that had been answered before. New peers took minutes to join.

**Cause.** Each second drew six entries afresh, and nobody remembered who had answered. A join tried eight at random.

**Fix.** Entries take turns, and the first goes first, which is where `--bootstrap` stands. A peer that gives a checkpoint enters the client's table. A join that knows nobody starts one of its two paths at the first entry.

**Test.** `TestOneLiveEntryGivesTheNewestBlock`, in `internal/client/light`.

**Cost.** Without `--bootstrap`, the root file's first peer gets one call from each newcomer.
