# An attester whose index has no room downloads for ever

**Found by** a tester, which is a model, trying the fixes on real processes. It fetched and replayed up to 511 blocks each second.

**Cause,** by reading. Since the index gives its room back after a failure, each try starts afresh, with no back-off.

**It is open.** The script is `attesters/full_index_downloads_for_ever.py`.
