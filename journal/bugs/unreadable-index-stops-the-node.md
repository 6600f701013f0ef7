# An unreadable index file kept the node from starting

**Found by** a tester, which is a model.

**How it showed.** With a read error on `index-0.tables`, the node exited at each start.

**Cause.** The start opened the index, and only wrong or missing bytes counted as damage.

**Fix.** The index's own goroutine opens it, and tries again after a failure. An error of the medium or of permissions is damage too. A file that is built again from its start is first removed, so it gets other sectors.
Other errors, such as too many open files, discard nothing.

**Test.** `TestNoStateOfTheIndexStopsACheckpointOrAStart`.

**Cost.** A read error that would have passed now costs a rebuild.
