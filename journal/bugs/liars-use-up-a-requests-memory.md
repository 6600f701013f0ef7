# Seven liars made a small block too large

**Found by** a tester, which was a model. Each liar sent 3 KB that unpack to 15 MiB. A gateway refused a block of 7 transactions as `too_large`, and did not ban the seventh.

**Cause.** Blobs are charged to the request as they are unpacked, before their part can be checked. Nothing gave that back when the part proved a lie.

**Fix.** What a liar's parts have taken is used again by the same fetch.

**Test.** `TestLiarsDoNotUseUpARequestsRoom`, in `internal/overlay/fetch`.

**Left.** Bytes of a part that a sender never finishes stay charged. Those it must really send.
