# A reply that overran its offer could hold a fetch for 6 s

**Found by** `TestFalseSizesDoNotHoldAFetch`, in a third of its runs, once [the planner counted the wait for a token](../standby-tokens.md) and so asked the holders in another order.

**Cause.** The liar offers 400 KB and sends 15 MB. That looked like a very long part, so the client began all transfers again as named reads, and counted the liar as having delivered.
Its sizes of zero then won every bid, and on a full line no read is judged.

**What failed.** Two changes to how a full line picks among its reads left the test failing in half of its runs. Stopping the liar's reads while another's parts flow made the planner start and stop them without end.

**Fix.** A holder whose reply is over twice its offer, and a flight more, goes last, and starts no named reads. The test then passed 300 runs of 300.
