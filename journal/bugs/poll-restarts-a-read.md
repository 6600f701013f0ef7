# In a browser, a poll aborted a read that was nearly done

- **Found by:** a tester, which is a model. The last release did not have it.
- **How it showed:** six reads took 4.2 s each, and the page asked for the block number every 4 s. One read was refused, in 9 pages of 9.
- **Cause:** a call for a checkpoint took a read's connection at once, however much time it had. The read's second try did not fit in its timeout.
- **Fix:** it waits for a free connection, and takes a read's only after three fifths of its timeout. Never to take one would let hanging reads hide an honest gateway from the poll, which could then give an old block.
- **Tests:** "a poll restarts no slow read", in `test/clients/connections.test.mjs`, fails without the fix. The next test there guards the other side. The script is `batches/browser_polls_restart_reads.py`.
- **Cost:** beside six slow reads, a request at `latest` waits for one of them, for up to 4.5 s. A read that is still open then can be lost as before.
