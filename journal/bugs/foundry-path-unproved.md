# The gateway called an account empty that was not

Found by a tester (a model). After a payment of 42 wei to the zero address, `eth_getBalance` at `/foundry` gave `0x0`.

**Cause.** Foundry runs no transaction without loading the miner's account. Blocks named the zero address as their miner, which few witnesses prove, so that path declared it empty.

**First fix.** The special path went, and a block's `miner` became its first sender, whose account its witness always proves.
That made another wrong answer: in Foundry's own runs `COINBASE` gave that sender, where Larchain gives zero, and the sender's account started warm.

**Fix.** The index now proves any account, so `miner` is zero again. To name the sender only in blocks that never run `COINBASE` would have mended `cast run`, and not a fork's own transactions.

**Tests.** `TestABlocksMinerIsWhatCoinbaseGives`, forge's test in `test/clients/forks.test.mjs`, and `cast run` in `foundry.test.mjs`.

**Cost.** On a network without an index, `cast run` is refused. The gateway's own traces need none.
