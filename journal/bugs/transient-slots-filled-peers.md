# One transaction took every peer to 185 MB

**Found by** a tester (a model). Before Osaka, one transaction may spend a block's 60 Mgas on `TSTORE`. All eight peers went from 31 to 185 MB, where the limit is 128.

**Cause.** One greedy run goes at a time, and only its gas bounds it. geth keeps a transient slot in a map and in its journal, which came to 1.9 bytes for each gas. The collector adds 30%.

| option | result |
| --- | --- |
| a holder refuses a run past some memory | Not built. The block would never be stored |
| a bundle ends before such a transaction, as at 14 MiB | Not built. Attesters sign where it ends, so a model of geth's memory would become part of the protocol |
| holders check a signed digest, and do not replay | Not built. It is a second way to verify, and the only one here that bounds a peer at any gas limit |
| **transient storage of our own** | Chosen. Slots lie in pages in the order of their first writes, so undoing them needs no journal: 0.8 bytes for each gas |

| a transaction of 60 Mgas | peers' peaks, one run each |
| --- | --- |
| new transient slots | 83 to 84 MB |
| rewrites of one stored slot | 109 to 111 MB |
| the same, to zero and back, which also changes the refund | 123 to 128 MB |

**Cost.** Each of the EVM's calls to the state goes through one more interface. That did not show: in three turns, a small block's replay took 2.2 to 2.4 ms, and 2.4 to 2.6 before.

**Left.** Memory still grows with a transaction's gas, by up to 1.5 bytes for each in geth's journal of stored slots. So a chain from before Osaka whose gas limit is over 60 million can take a peer past 128 MB.
The same tester saw 135 MB for 14.6 MB of input, and 219 MB for 185 Mgas that read 70,000 contracts. Neither was run again.

**Tests.** `TestTransientSlotsTakeUnderAByteForEachGas`, `TestTransientStorageEqualsGeths`. For what is left, `TestRewritesOfOneSlotTakeUnderAByteForEachGas`, under the tag `open`.
