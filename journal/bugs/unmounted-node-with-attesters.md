# A node with attesters began its chain anew on an unmounted folder

**Found by** a tester, which is a model, on real processes.

**How it showed.** The node restarted once without its disk. It built the ledger's chain, and the attesters signed it, since no user's transaction was final yet. With the disk back, the real folder was refused for good,
and a transaction that had been 120 deep was gone.

**Cause.** A missing chain showed only by its new random keys, which differ from the root file's. With `--attesters` or `--seed-keys` they are the same. A node with its own keys that had lost only `chain.jsonl` went on too, by its mark.

**Fix.** Whoever signs, a folder with no chain beside a root file of the same attesters needs its owner's word. With secret attesters, such a root file also refuses a start without `--data`.

If the root file is on the same disk, only the attesters know better. A new folder notes that it is unsigned until its first quorum. Meanwhile it does not follow a vote that is past its proposal, as a restored one does.
It stops growing too, or a later start could propose enough blocks. It does not exit, since that vote cannot be checked yet; a false one costs nothing once a quorum has signed.

A second model tester found that such a node acknowledged 27 transactions before the first vote came, and they were lost. So a new folder, like a restarted one, takes none until its quorum.

**Tests.** `TestARestartedNodeTakesNoTransactionBeforeItsQuorum`, `TestANodeWhoseChainIsNotThereBeginsNoOther` and `TestANewFolderDoesNotTakeOverAChainThatIsUnderWay`.

**What was left**, and is [fixed since](three-gaps-in-the-marks.md). With no root file, a new chain that is already longer than the attesters' when they first reach it looks to them like its extension. That takes a raised `--blocks`, or a restart after a long time without them.

**Cost.** A node whose folder is lost for good needs `--restored` once.
