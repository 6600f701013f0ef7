# A batch starves itself when its line slows

**Found by** a tester, which is a model, on real processes. The line fell from 50 to 3 Mbit/s, and 25 and 85 of 170 stored blocks were refused. With `--parallel 3`, none was.

**Cause,** by reading. The throttle gains a slot for each quick fetch, and drops one for every four slow ones. A second try needs another slow fetch to have been delivered.

**It is open.** The script is `batches/batch_starves_itself.py`.
