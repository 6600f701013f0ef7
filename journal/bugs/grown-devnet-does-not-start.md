# A devnet whose chain had grown did not start again

**Found by** a tester, which is a model.

**How it showed.** With its peers full, it gave up after 2 minutes: "bridge has stored no block".

**Cause.** The start waits for the first blocks, and a bridge begins with the newest.

**Fix.** On a grown chain, a bridge with `--to` goes first.

**Test.** `TestADevnetThatHasOutgrownItsPeersStartsAgain`.

**Cost.** Such a start runs a bridge twice.
