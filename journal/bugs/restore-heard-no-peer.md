# A restored node signed a second history, since it took silence for the peers' consent

**Found by** a tester, which is a model, on real processes.

**How it showed.** A node with its own keys was restored on a new machine, from a backup that lacked one final transaction. Its operator did what the refusal said, with the peers and the bridge up. The node started, and two blocks 139
then verified under one root file. It took any of three things: no file at `--root-out` yet, no such flag, or the root file's two peers down.

**Cause.** The owner's word says that the peers know the newest checkpoint, but nothing checked that one had been heard. With no root file none was asked, and `Client.Signed` gave the pin if nobody answered.
It also asked only six of the addresses, drawn at random, and `--bootstrap` hid the root file's.

**Fix.** `Signed` asks every address of both lists, and gives `ErrUnheard` if no peer shows a checkpoint. A wiped peer has none, so it does not count. A node that holds its keys and has no original mark then does not start.
That refusal gives a second word, for a network that has lost every peer: wiped peers get a checkpoint only from the node, so without one such a restore could never end. The first refusal does not show that word.

**Tests.** `TestACopyStartsAloneOnlyOnItsOwnersSecondWord` replaces a test which demanded the start on the first word. `TestARestoredNodeAsksEveryPeerThatItIsToldOf`.

**Cost.** One more start for a restore with no peers. Any start waits 2 s if one of the named peers is down, where it did only if that one was drawn.

**What cannot be told.** The peers that answer may all lag. That they do not is what the first word vouches for.
