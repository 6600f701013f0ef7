# A node with attesters began its chain anew on an unmounted folder

**Found by** a tester, which is a model, on real processes.

**How it showed.** The node restarted once without its disk. It built the ledger's chain, and the attesters signed it, since no user's transaction was final yet. With the disk back, the real folder was refused for good,
and a transaction that had been 120 deep was gone.

**Cause.** A missing chain showed only by its new random keys, which differ from the root file's. With `--attesters` or `--seed-keys` they are the same. A node with its own keys that had lost only `chain.jsonl` went on too, by its mark.

**Fix.** Whoever signs, a folder with no chain beside a root file of the same attesters needs its owner's word. With secret attesters, such a root file also refuses a start without `--data`.

**Test.** `TestANodeWhoseChainIsNotThereBeginsNoOther`.

**Cost.** A node whose folder is lost for good needs `--restored` once.
