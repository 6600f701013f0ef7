# Waiting for a fork's own transaction fails

**Found by** a tester, which is a model. anvil and Hardhat ask the gateway for a hash that they have not mined yet. They need `null`, and pass on its refusal.

**Why it is open.** `null` needs a proof that the hash is absent. The index has one for the blocks whose tables are placed, and `lookup.Client.Find` reads it. But that is a new kind of answer, and no mend:

- It says nothing of the last 128 blocks, nor of final ones that the peers in reach hold back. So a mined transaction would get the `null` that wallets take for "dropped".
  For a fork that is harmless, but the request does not say where the fork began.
- It rests on the attesters' signatures even below the pin, which no other answer does.
- The JavaScript package gives a gateway's answers, each verified. It would need a third format of evidence.

A URL that names the fork's block would make the claim exact. The script is `outside/02-waiting-on-a-fork-fails.py`.

## Forking at a transaction

`anvil --fork-transaction-hash` recovers each sender from `v`, `r` and `s`. Larchain has no signatures, and to make one that gives a chosen address takes that address's key. So no gateway can mend it.
The manual names two other ways. The script is `outside/08-anvil-cannot-fork-at-a-transaction.py`.
