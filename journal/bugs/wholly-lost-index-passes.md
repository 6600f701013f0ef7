# A network that had lost its whole index passed the check

**Found by** a developer, which is a model, in testing the fix for single lost pages.

**How it showed.** With every page and tile removed, `status --check` printed `Index  none` and exited with 0, while clients were refused most state.

**Cause.** The check expected an index only if five hosts had some of one. It took "cannot tell" for "never had one".

**Fix.** Every network with attesters is expected to have an index, as nodes and bridges make one by default. `--no-index` says otherwise.

**Rejected.** Peers could remember that they had pages, but emptied disks forget that too. A field in the root file would be refused by every released program.

**Test.** `TestAnIndexThatIsWhollyLostFailsTheCheck`, which also runs the cure.

**Cost.** The operator of a network that gives only traces must add the flag.
