# A referee's own outage bore out a lying team

**Found by** a developer, which was a model, on following up a limit of [the referees](../referees.md): a peer that is silent for two tries can be left out.

**How it showed.** In simulation, the honest bridges' offers reached no peer for a minute. A team that had left its items to five accomplices had them counted.

**Cause.** A referee that was cut off ruled that every peer fails, and remembered that for 5 minutes. A builder's own offers to the excused peers were made once.

**Fix.** After a silence, both [test their line](settled-on-five-after-an-outage.md), and try again until the peer has answered, or has been silent on a line that works.

**Test.** `TestAnOutageDoesNotBearOutACheatingTeam`, in `internal/bridge`.

**What cannot be fixed.** A peer that is silent while others answer cannot be told from a dead one, and to wait for the dead would stop every load. An honest bridge leaves it out too.
A lying team then chooses who stands in. But an item lacks an honest copy only if all of its honest places are silent at once.
