# One 404 from a proxy made a bridge give up the index

**Found by** a tester, which is a model.

**How it showed.** The node restarted behind a proxy that answers 404 while it has no backend. A bridge with `--to` exited with 0, and state could not be read.

**Cause.** Any 404 was taken for the node's word that it keeps no index.

**Fix.** It counts only if the node then answers about its checkpoint, does not say there that it keeps an index, and gives the 404 again.

**Test.** `TestOnlyTheNodeCanSayThatItHasNoIndex`.

**Cost.** Asking a node that has no index takes three requests.
