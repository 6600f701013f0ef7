# An attester on a stalled disk said "signing: all is well"

**Found by** a tester, which is a model, on a frozen ext4.

**How it showed.** Nothing was signed for 150 s, and `/health` was 200 on all four attesters.

**Cause.** The state changed only when a call returned.

**Fix.** The status looks at the age of the save in progress, and is `disk_failing` after 30 s. Calls to the node have a limit already.

**Test.** `TestAStalledDiskShowsInHealth`. **Cost.** None. The stall is not logged, since nothing runs while it lasts.
