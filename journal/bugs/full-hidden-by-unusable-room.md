# Room that no bridge could use hid `full`

**Found by** a tester, which is a model, on real processes. With five peers on each host, the bridge said `no_room`, and `status` counted 5 hosts with room. Five liars were known to do the same.

**Cause.** A peer past its host's bound is given no data, so it always has room, and the census counted that.

**Fix.** Only peers within the bound count. Room cannot be proved, so the check also says `full` when blocks are missing and most hosts have none.

**Tests.** `TestTheRoomOfPeersPastTheirHostsBoundHidesNoFullNetwork` and `TestFalseRoomHidesNoFullNetworkOnceABlockIsMissing`.

**Left.** Five liars hide `full` until the first block goes unstored.
