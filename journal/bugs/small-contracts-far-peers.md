# Peers 200 ms away never stored a block of thousands of small contracts

**Found by** two testers, which are models, on real processes.

**How it showed.** A block read 4,000 contracts of 8 bytes. Each peer fetched it 8 times in 200 s, none stored it, and the blocks round it waited.

**Cause.** A peer asked for 35 contracts at a time, one call after another: 115 round trips that brought under 1 KB each. It held the sender to 64 KiB/s meanwhile, and kept nothing of a failed try.

**Fix.** 35 hashes fill a datagram, so the request is as it was. A peer now has up to 16 open, as many as should bring 128 KiB by the sizes so far. All but the first have a short limit, so a liar gains no memory.
A contract's name counts as progress. The code of a pull that breaks off stays in memory for the next, in repair too. It does not go to the disk, since no valid item is yet known to use it.

**Cost.** A peer may hold one broken pull's code, 15 MB at most, for 10 minutes. It lets that go when another large pull needs the memory.
The data of an item that breaks off is still fetched again: a pull has no offset.

**Tests.** `TestThousandsOfSmallContractsTakeFewRoundTrips`, `TestLargeContractsAmongSmallOnesAreSentAboutOnce` and `TestCodeThatCameBeforeABreakIsNotSentAgain`, in `internal/replica/admit`.
