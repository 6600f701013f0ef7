# The upgrade drill, from the second release

`blackbox upgrade` was written for the first release. From the second (seed 241301155), every answer was right, but two probes failed. Both faults were the drill's.

| probe | why it failed | now |
| --- | --- | --- |
| old evidence verifies only against the old root file | A chain of the second release has secret keys already, so `--new-keys` rightly changed nothing | Only a chain with the seed's keys takes that step, and only such a chain gets `--seed-keys`, as in the changelog |
| old bans hold, where new clients ask those peers | The bans held, but new clients had not asked those peers either, so the control was empty | Both clients also trace the 40 blocks that led to the bans |

The same seed then passed, with 2,218 answers compared.
