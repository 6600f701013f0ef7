# In a browser, a poll aborted a read that was nearly done

- **Found by:** a tester, which is a model. The last release did not have it.
- **How it showed:** six reads took 4.2 s each, and the page asked for the block number every 4 s. One read was refused, in 9 pages of 9.
- **Cause:** a call for a checkpoint took a read's connection at once, however much time it had. The read's second try did not fit in its timeout.
- **Fix:** with one gateway, it waits for a free connection, and takes a read's only after three fifths of its timeout. With several it still takes one at once, and the read can go to another gateway.
- **A wrong first step:** it waited with several too. A new tester (a model) then got an old block, since a poll gives a gateway that was silent only half of the time: `MODE=stale batches/poll_waits_behind_reads.py`.
- **Tests:** "a poll restarts no slow read", in `test/clients/connections.test.mjs`, fails without the fix. The next test there guards the other side. The script is `batches/browser_polls_restart_reads.py`.
- **Cost:** beside six slow reads, a request at `latest` waits for one of them, for up to 4.5 s. A read that is still open then can be lost as before.
  If slow reads keep coming, the request waits again for its own read, and can be refused: `MODE=twice batches/poll_waits_behind_reads.py`.
