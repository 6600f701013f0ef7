# On a slow uplink, a long block could need ten copies to be stored

**Found by** a developer, which was a model, by repeating `TestALongBlockTakesLittleMoreThanFiveCopiesOfASlowUplink`. It failed 6 runs of 30, and took up to 2.5 times as long as five copies need.

**Cause.** An item is stored only once [its core](unseen-crowd-takes-every-copy.md) has signed. A bridge sends each copy of a long one itself, and peers took their turns in random order, so one of the core could be last.

**Fix.** Other peers are offered a long item only once the core's prompt peers have been. On a fast line that is at the same moment. In 60 runs it then took at most 1.7 times as long.

**Test.** `TestALongBlockGoesToItsCoreFirst`, in `internal/bridge`.
