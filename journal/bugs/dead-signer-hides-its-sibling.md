# A bridge could end with bundles on two live hosts

**Found by** a tester, which is a model, on real processes. Six hosts had two peers each. In a backfill one peer of each died, and the bridge's site was cut off for 30 s.

**How it showed.** In 2 runs of 15 the bridge exited with 0 while 32 bundles were on 4 live hosts, or 13 on 2. Nothing was lost.

**Causes.**

- A dead peer's receipt stood for its host, so the live peer beside it, which was down only through the cut, was not awaited. [The fix of a stall](settled-on-five-after-an-outage.md#a-dead-peer-beside-one-that-had-signed) brought that.
- A receipt kept its place among the eight until the table dropped its signer, long after the planner had seen the signer fall silent.

**Fix.**

- A peer that an outage has put down is awaited, whoever else on its host has signed. The stall came from the other rule, for items that had too few peers, and that keeps its exception.
- The receipt of a peer that is down for its silence, on a line that works, holds no place. The item goes to the next host, or to another peer on the same one, before it is settled.
  The receipt still counts towards the five that store an item. A peer that is down for being busy keeps its place, since more copies would add to an overload.

**A wrong guess.** It is not enough to await a sibling only if the signer is down too. A signer that has no offer open dies unnoticed.

**Tests.** `TestAnOutageIsOutlastedForAPeerBesideADeadSigner` and `TestALotIsNotSettledOnSignersThatAreKnownToBeDead`, in `internal/bridge`. Without the fix, 28 of 30 seeded networks failed the first, and the second always fails.
`returns/dead_signer_hides_its_sibling.py` passed 8 runs of 8, which proves little: so did the old program, with 7 bundles on 5 hosts in one run.

**Cost.** A signer that restarts in a backfill may cause one more copy of each unsettled item that it had signed for. After an outage, a dead peer beside a live signer delays settling by up to 30 s.

**What it left.** A signer whose death the bridge had not yet seen still counted, and that needed no cut.
A second tester killed one peer of each host amid three partners' backfill. They ended with bundles on under 5 live hosts in 6 runs of 19, and in 3 of 3 before the fix. [Repair can then be late](last-copy-waits-in-a-shared-backfill.md).
A lone bridge [now pings the signers, and takes stock before it ends](../live-signers.md).
