# A forgotten flag, or an unmounted folder, overwrote a live network's root file

**Found by** a tester, which is a model, on real processes.

**How it showed.** A restart without `--shard-bits`, or on an empty `--data`, wrote another network's root file. Peers that restarted then refused their folders.

**Cause.** The flags always won over the file.

**Fix.** The file is compared with the flags, the keys and the history before the folder changes, and a difference stops the start. `--new-keys` changes the attesters only on the same saved chain, since
the docs let it stay in a command line for good. A forgotten `--bootstrap` emptied the list in the same way, and now keeps it. `larchain index` has the same checks, but for the history.

**Tests.** `TestANodeReplacesNoOtherNetworksRootFile`, `TestSeedKeysReplaceNoOtherHistorysRootFile`, `TestARestartedNodeKeepsItsRootFile`, `TestNewKeysGetANewRootFile`.
They replace `TestARestartedNodeKeepsOnlyItsOwnPin`, which demanded the overwriting.

**Cost.** Whoever reuses one path for several networks must remove the file first.
