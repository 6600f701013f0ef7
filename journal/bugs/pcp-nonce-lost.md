# A killed peer could not renew its port mapping

**Found by** a tester, which is a model, with a mock router.

**How it showed.** After `kill -9` the router refused the restarted peer's request until the old lease of an hour had run out.

**Cause.** PCP lets only the nonce that made a mapping change it, and each run drew a new one.

**Fix.** The nonce is an HMAC, under the peer's key, of the router's address, the machine's and the port. So nothing more is saved, and two routers see different ones.

**Test.** `TestARestartedPeerTakesOverItsMapping`. **Cost.** None. A peer that is killed and also loses its key still waits for the lease.
