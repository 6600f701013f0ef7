# A far client was refused a transaction of thousands of small contracts

**Found by** a tester, which is a model, on real processes.

**How it showed.** A transaction read 6,400 small contracts and 60 large ones. Across 200 ms it was refused after 10 s in 7 tries of 9, with 8 honest holders.

**Cause.** Code was gathered six contracts to a request and 16 requests at a time, whatever its size. That took 67 round trips.

**Fix.** Requests are sized by the bytes that replies have had: up to 35 contracts in one, and 17 at a time to each holder. Packets are unchanged.

**Cost.** None was seen. The case takes 1.0 to 2.6 s. From a single holder, the simulated one takes under 6 s, where it took over a minute.

**Test.** `TestAFarClientGathersThousandsOfSmallBlobs`, in `internal/overlay/fetch`.
