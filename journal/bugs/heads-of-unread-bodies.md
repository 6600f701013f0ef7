# Passing errors at a start lost large bundles

A tester, which is a model, cut a peer's power, and failed the reads and writes of its files of bundles for the next start. 7 of 12 confirmed blocks were gone, and the peer said that all was well.

A large bundle is synced without its head, which is then only in the journal. The replay could not write the head, and could not read the body to salvage the frame.
It took that for a corrupt body, saved nothing, and emptied the journal. Adopting a file of salvage had the same hole.

The replay now saves the write of the head. The item is in doubt, and the file is kept, until the body can be read or the item is stored again.
The tester also read that an unread journal held back only the first shard, though the bodies lie in others. It now holds back every shard whose file of bundles has unlisted bytes.

`TestHeadsAreKeptWhileTheirBodiesAreUnread` shows both. Its first form passed on the old code: the test disk keeps half of a failed write, and half of a bundle's head is all of it, since the rest is zeros.
A sound disk pays nothing.
