# A devnet's gateway refused every trace after a run with dishonest peers

**Found by** a tester, which is a model, on real processes.

**How it showed.** After `--dishonest junk=1`, a start with honest peers on the same folder was ready, but its gateway asked nobody.

**Cause.** Peers keep their keys from run to run, and the gateway kept its bans. The sample trace passed, since its client's folder is emptied.

**Fix.** The gateway's folder is emptied at each start too. **Test:** `TestARestartWithHonestPeersForgetsTheirBans`. **Cost:** the gateway starts cold.
