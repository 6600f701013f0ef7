# A peer that was given no data said that all is well

**Found by** a model's review, with three real peers on one host. Two of them did not count, and `/status` had no advice for either. Each logged one warning; in one, the line that says `serving` came after it.
A peer that waits to change its key, which can take hours, said nothing at all.

**Cause.** The monitor did not know whether the peer counts. That mattered little while a host counted four peers, and any key.

**Fix.** `/health`, `/status` and the dashboard say that the peer is given no data, and why. They name the peer that counts in its stead, which may be a stranger's. The state stays `serving`, since the peer serves what it has.

**Tests:** `TestAPeerKnowsWhyItDoesNotCount` in `internal/peer`, and `TestAllIsNotWellWithAPeerThatDoesNotCount` in `internal/peer/monitor`.
