# Two changes to the transport slowed or stopped writes over slow lines

**Found by** the bridge's tests and a bisection. Neither was released.

| symptom | cause | fix |
| --- | --- | --- |
| Peers that need over 2 minutes for a block never stored it (`TestSlowPeersStoreALongBlockAndLaterOnesMeanwhile`, 8 runs of 8) | `843db627` gave all calls one timer, which cancelled them with no cause. A peer carries on with an offer only after a deadline, and took that for a sender who had gone | the timer gives its cause |
| Five copies over a 3 Mbit/s uplink took up to 70 s in place of 40 (`TestALongBlockTakesLittleMoreThanFiveCopiesOfASlowUplink`, about 1 run in 4) | `bace4969` ignored losses of pieces sent before a cut. Those also show that two callers have lost pieces, and without that the pace has a floor above such a line's speed | they count as that sign, and not towards another cut. 16 runs of 16 then passed |
