# Emptying a root file's attesters forgot every ban

**Found by** a tester (a model), on real processes.

**How it showed.** With `"attesters": []`, the same pin and the same state folder, a client read 138 to 433 KB from banned peers.

**Cause.** The folders of bans are named after a hash of the attesters, which such a file does not have.

**Fix.** A client with bans leaves a copy of its root file in a folder that is named after the pin alone. So the two files find each other's bans.
Wrong attesters get honest peers banned, so bans for a history proof pass to the pin alone only once a peer has shown a checkpoint that those attesters signed.

**Test.** `TestBansPassBetweenARootFileAndItsPinAlone`.

**Cost.** One small file, and two round trips at the start of a client that has such bans to take in.

**What is left.** Changing the pin and the attesters in one step passes no bans. Those of an earlier release pass only once the full file has been used with this one.
