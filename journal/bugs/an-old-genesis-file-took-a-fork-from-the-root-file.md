# An old genesis file took a fork out of the root file

**Found by** a tester (a model), on real processes, 2 runs of 2.

**How it showed.** A network had signed blocks after Prague. The follower lost its folder, and was started with the genesis file from before that fork, as on a machine that is built again from old settings.
It said `refusing`, and had already written Prague out of its `--root-out`. A gateway that restarted with that file refused the newest block. Nothing was lost, and a start with the right file put the fork back.

**Cause.** The follower wrote its rules at each start. Only its stored blocks checked them, and an empty folder fits any rules.

| option | result |
| --- | --- |
| refuse a file that lacks or moves a fork | a fork could never be put off |
| go by the clock | a chain's times need not be the machine's |
| always wait for a quorum | the root file would lack a new fork while attesters are away, and the manual's next step copies it |
| **write at once what only adds, and the rest once a quorum has signed** | a quorum signs the follower's history only if its rules give every signed leaf |

**Cost.** A fork that is moved or called off reaches the root file when the follower prints its URL, and not at its start.

**What remains.** With an empty folder, a mistaken file that adds a fork in the past is still written at once. The right file replaces it.

**Test.** `test/ethereum/stale.test.mjs`.
