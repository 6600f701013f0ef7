# The gateway called an account empty that was not

Found by a tester (a model). After a payment of 42 wei to the zero address, `eth_getBalance` at `/foundry` gave `0x0`.

**Cause.** Foundry runs no transaction without loading the miner's account. Blocks named the zero address as their miner, which few witnesses prove, so that path declared it empty.

**Fix.** A block's `miner` is its first sender, whose account its witness always proves. The special path is gone: every path is the same gateway, so the old URL still works.
Showing that miner only at `/foundry` would have left one path whose blocks differ from the node's.

**Tests.** `TestEveryPathProvesTheMinerAndNothingElse`, and `cast run` at both URLs in `test/clients/foundry.test.mjs`.

**Cost.** In Foundry's own run `COINBASE` gives that sender, where Larchain gives zero, and the sender's account starts warm.
