# A withdrawal raced with its parcel's arrival

A bridge's depot adds a fetched parcel to a wave in one goroutine, and the placer handles a withdrawal in another. If the builder had
withdrawn the parcel while it waited for the depot, both ran at once, and the placer read a slice that was still growing. That could crash
a slow bridge. It could not count anything as stored, since the builder goes by receipts.

It was found by reading. With a temporary patch that withdraws each parcel as its fetch ends, five runs of `TestAPrimaryDropsOnlyWhatIsWithdrawn`
under `-race` gave 4 reports. The parcel's goroutine now waits until the depot has finished with it, and the same runs gave none.
No committed test forces that timing.
