# Tests that go by a real clock get cores of their own

**Problem.** CI refused two submissions in a row. One met [a fault of the breaker](bugs/breaker-keeps-an-old-debt.md), in one run of ten. The other had an edit to `.ci/run` that had never been run whole, and that waited for a part which it had not started.
Besides, `go test ./...` ran networks of real processes beside simulations, which take every core that they can get. [`TestMachines`](bugs/machines-test-under-load.md) and `TestTheOperatorsPage` have failed on starved cores.

**Decision.** `scripts/test` runs the simulations first. Each package with real sockets or processes then gets six cores or more to itself, or a turn of its own on a small machine. No two parts of `.ci/run` share a core.
A part counts as passed only if it has left a mark, so one that was never started, or that died, fails by name. The scripts are linted. No test's limits have changed.

**Not chosen.** `go test -p 1` gives the same with no script, but most of those packages wait for a clock on idle cores, for over ten minutes in all.

**Repeating every test.** CI later refused a commit that had passed here, for a simulation that failed in 4 runs of 80. So each simulated test was run by itself again and again for two hours, on spare cores, with the cheap ones more often. The dearest ran only a few times, and the whole workloads not once to their end.
That and the developers' own repeats found 14 tests that failed in between one run of 9 and one of 800.

| what was done | tests |
| --- | --- |
| the product was fixed, and the test is unchanged | 10 |
| the test or its set-up was replaced, and [reviewed](review-of-replaced-tests.md) | 3 |
| nothing | 1 |

Fixing the runtime's randomness would make CI repeat itself, and was rejected: most of these failures were faults of the product, which a lucky run would hide.

**What is left.** Simulations draw from the runtime's own randomness, so a seed does not fix a run. [Those that have failed now and then](open-finds.md#tests-that-fail-now-and-then) are listed.
