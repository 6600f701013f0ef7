# Waiting for a fork's own transaction fails

**Found by** a tester, which is a model. anvil and Hardhat ask the gateway for a hash that they have not mined yet. They need `null`, and pass on its refusal.

**Cause.** `null` needs a proof that the hash is absent, and nothing gave one.

**Fix.** [The index proves it](../histories.md). A transaction or a receipt that is asked for by hash is `null` if that proof covers the newest final block. A saved proof of an older range gives `not_found`, and so does a trace.

**Test.** `test/clients/forks.test.mjs` asks anvil and Hardhat for a pending transaction's receipt.

**Cost.** `null` says nothing of the last 128 blocks, nor of final ones whose checkpoint the peers in reach hold back. So a wallet that waits on a gateway gets `null` until its transaction is final.
It also rests on the attesters' signatures even below the pin. A URL that names the fork's block would have made the claim exact, but forks would not have worked on their defaults.

## Forking at a transaction

`anvil --fork-transaction-hash` recovers each sender from `v`, `r` and `s`. Larchain has no signatures, and to make one that gives a chosen address takes that address's key. So no gateway can mend it.
The manual names two other ways. The script is `outside/08-anvil-cannot-fork-at-a-transaction.py`.
