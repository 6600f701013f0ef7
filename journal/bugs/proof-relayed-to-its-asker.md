# A holder could pass a proof with the copy that was about to go

**Found by** a model, from reading the code. It was shown with whole peers on the simulated network: eight that sent each challenge back to a retiring peer let it retire.

**Cause.** Any holder answered any challenge, its own too, and all of a proof's holders got the same nonce. So a liar needed no byte of the shard. It could also read or pull the items from the asker.

**Fix.** A nonce names the peer that is to show, and others refuse it. While a proof runs, the asker gives the shard to none of the hosts that are showing it. Earlier releases take the nonce for a random one.

**Cost.** The asker hashes the shard once for each holder. A client on one of those hosts is told "busy" by this one peer meanwhile.

**What cannot be mended.** A liar can read the items as a client, from another host or before the proof, and delete them after it. It then had them when it was asked, as an honest holder has, and no test sees what it will do.
To refuse all readers would hide what may be the last copy. It now has to fetch the whole shard, and it is the honest holders in [the core](unseen-crowd-takes-every-copy.md) that keep the data.

**Test.** `TestAPeerIsNotTheSourceOfItsOwnProof`, in `internal/replica/repair`.
