# A devnet whose chain had grown did not start again

**Found by** a tester, which is a model.

**How it showed.** With its peers full, it gave up after 2 minutes: "bridge has stored no block".

**Cause.** The start waits for the first blocks, and a bridge begins with the newest.

**Fix.** On a grown chain, a bridge with `--to` goes first.

**Test.** `TestADevnetThatHasOutgrownItsPeersStartsAgain`.

**Cost.** Such a start runs a bridge twice.

**Later.** The script showed it again, also on the build with that fix: peers that are full through and through sign no receipt, even for what they hold.
If that bridge stores nothing for 20 s, the devnet now traces its first blocks, and goes on if all come. Only `operating/grown_devnet_does_not_restart.py` tests this, since the Go test stops before its peers are that full.

Another tester (a model) met the same with a lowered `--capacity`, on a chain that had not grown. The trace now also applies if a peer says that it is full. A first try applied it to every restart, and `TestARestartWithFewerPeersIsReadyOnlyWithItsBlocks` failed, since a start that was only slow ended too soon. The test is `operating/full_devnet_does_not_restart.py`.

A third tester found two more forms: peers with 5% free, which is room by their own word and too little for a shard; and an upgraded devnet with room for its blocks but not for the index.
The devnet no longer guesses from the peers' figures. It asks the bridge whether it is in the state `no_room`, and starts without the index, saying so, if only that is missing.
The tests are `attesters/nearly_full_devnet.py` and `attesters/upgraded_small_devnet.py`. The tester saw both fail before.
