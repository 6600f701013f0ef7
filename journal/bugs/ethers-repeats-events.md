# ethers delivers events more than once (open)

- **Found by:** a tester (a model). `provider.on(filter)` gave 1,596 events for 1,038 logs. viem gave each once.
- **Cause:** without `eth_newFilter`, ethers 6.17 uses its `PollingEventSubscriber`. When one poll finds several new blocks, that sends an `eth_getLogs` for each at once, all from the same first block. Each answer is right.
- **Why it is not fixed:** the tester's control shows that filters cure it. They were weighed, and not built. They are a new feature, and would be a gateway's only state for a caller.
  A restart, a second gateway behind one address or a lost reply would then lose events, also for viem, which takes filters where it finds them.
- **Test:** `test/system/cases/batches/ethers_gets_events_twice.py`, which fails.
