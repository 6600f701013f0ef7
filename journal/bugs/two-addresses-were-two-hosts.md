# Restored attesters took a peer's two addresses for two hosts, and signed a second history

**Found by** a tester (a model), on real processes, 2 runs of 2. The root file named the IPv4 and IPv6 addresses of eight peers. Three stale ones came back first after an outage, with the node restored from too old a backup, and the attesters from their keys.
The attesters should have said `no_peers`. They signed, and new clients got two different transactions for one position.

**Cause.** `Poller.Newest` counted the hosts of the addresses that had answered, and three peers had six.

**Fix.** Each key counts once, at its IPv4 address if it has answered there.
The tester also saw, by reading, that a checkpoint was thrown away if the ping after it was lost. It is signed, so it is now kept, and only the count needs the ping.

**What remains.** Two peers of one machine count as two hosts if one answers only over IPv4 and the other only over IPv6.

**Tests.** `TestAPeerWithTwoAddressesIsOneHost`, `TestACheckpointIsKeptThoughItsSenderAnswersNoPing`.
