# A devnet on too old a backup hangs

**Found by** a tester, which is a model, trying the fixes on real processes. It neither started nor failed.

**Cause,** by reading. It waits for its node with no limit, and never looks at the attesters.

**It is open.** The script is `attesters/devnet_hangs_on_old_backup.py`.
