# A first release's chain opened, with only a warning, under keys that anyone can derive

**Found in** the project's own records.

**Cause.** It was left so that old folders would open with the same command.

**Fix.** A node signs with such keys only if `--seed-keys` says so. Its error names that flag and `--new-keys`.

**Tests.** `TestNewKeysGetANewRootFile`. The upgrade drill gives the flag.

**Cost.** Such a node needs one of the two flags after the upgrade.
