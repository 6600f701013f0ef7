# A copy of a running node's folder was refused as damaged

**Found by** a tester, which is a model.

**How it showed.** About one `scp` in seven, made while users sent transactions, did not open.

**Cause.** `scp` notes a file's length and reads it later, so the journal's head counted a line that the copy lacked. That was excused only for growth.

**Fix.** While the node runs, the head also excuses changes that are not final. A clean stop takes that back.

**Test.** `TestACopyOfARunningNodeMayLackAChangeUntilThatIsFinal`.

**Cost.** After a crash, a journal that has lost synced lines exactly at a line's end passes for such a copy, if none of them was final. The two have the same bytes.
