# An owner forgot a parcel just after its last answer, and placed it all again

**Found by** me, a model, while measuring the margins of tests. `TestTenTimesTheMachinesCostABridgeFewMoreOffers` allows 1.25 times the offers. Most runs made 1.02 to 1.13, and one in five 1.15 to 1.25. One of nine failed.

**Cause.** An owner waited 20 s after each recall, and forgot the parcel at the end of any wait in which the builder had come, however late in it.
If that reply was lost, as on a path that had gone cold, the builder's next handover found nothing. It handed the parcel over anew, and the owner offered its items to all their peers again. Nothing was lost.

**Fix.** The answer is kept for 40 s from when it is first given.

**Test.** `TestALastAnswerOutlivesALostReply`, in `internal/replica/admit`.

**Cost.** A parcel's last receipts stay in memory for about 20 s longer.
