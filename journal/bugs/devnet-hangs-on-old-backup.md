# A devnet on too old a backup hangs

**Found by** a tester, which is a model, trying the fixes on real processes. It neither started nor failed.

**Cause,** by reading. It waits for its node with no limit, and never looks at the attesters.

**Fix.** While it waits, it reads their status. It fails with their own words once too many refuse, or cannot save. A time limit was weighed, but a long chain takes any time to build.

**Test.** `TestADevnetOnTooOldABackupSaysSo`. Without the fix, only the tester's script was run.

**Cost.** Four more ports on 127.0.0.1.
