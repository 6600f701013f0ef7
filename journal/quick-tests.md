# Tests that a newcomer can run

**Decision.** `scripts/test` runs the core packages with `-short`, and three whole-network tests by name. `scripts/test-all` runs everything, and CI runs both.

## The problem

On two cores the README's test command had used 79 minutes of processor time, and 8 GB, when it was stopped. No test honoured `-short`.

## Options

| option | verdict |
| --- | --- |
| `go test -short ./...` | Compiling and linking is most of the budget. With an empty build cache, 42 packages' tests took 250 s of processor time before any ran. The module has about twice as many, and go-ethereum too |
| skip in the fixture that starts a simulated network | it would also skip the tests of promises 2 and 3 |
| **a list of core packages, and named tests from the rest** | chosen. A name that matches nothing passes, so `TestTheQuickTestsNameOnlyTestsOfPromises` holds the names to the list of guarantees |

In the core packages, about 80 tests took over 1.5 s each on a busy machine, and 85% of the time. They are marked long, but for four that hold a promise.

## Measured

Once, on two cores of a busy machine, with an empty build cache: the core packages took 3 min 27 s. That run stopped at a failing test, before the three named ones, and three more slow tests (27 s) were marked afterwards.

Leaving tests out changed their order, and so showed [a fault](bugs/block-keeps-its-last-receipt.md) that the whole suite hid.
