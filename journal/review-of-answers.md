# A review of overloads, estimates, lists of hashes and answers in a reorg

The reviewer is a model that did not write these changes: [gateway-overload](gateway-overload.md), [exact-estimates](exact-estimates.md), and the fixes to [lists](bugs/list-of-hashes-misread.md) and to [answers by hash](bugs/hash-answered-with-another.md).

## Callers that ask again at once

**Problem.** 2,000 of them got a third of a core's capacity, where the fifth release gave them 71%. A prompt refusal brings the next request at once, so refusals took the processor. They also keep the line full, so 1,000 such callers kept up for good an overload that a flood had begun.

**Decision.** The refusal of a request that was turned away is held for up to a second. All are let go when a newcomer needs a connection, unless that has been tried for a second and has not shortened the backlog. If it empties the backlog, none is held for 3 s. No exact answer is available: nothing in a request says whether its sender will wait.

| option | |
| --- | --- |
| a fixed hold | not built. Ten times capacity leaves a connection 0.3 s, and at that hold 2,000 callers still get 3,000 refusals a second |
| hold a connection that asks again at once | not built. A pool reuses its newest idle connection just as soon |
| end the overload after a time | not built. A real flood would fill the backlog again each time |
| **hold until the connections are needed** | below |

`gatewaycpu -callers 2000 -loads 10`, on one core with 10 peers, for 10 to 15 s each. The machine's load fell from 230 to 80 meanwhile. The second build took turns with the first, and later with the third.

| share of what 32 callers get | before | with the hold | and with the 3 s |
| --- | --- | --- | --- |
| 2,000 callers | 37, 34% | 73, 66, 61% | 67, 72% |
| ten times capacity | 73, 70% | **58**, 73, **55**, 71, **61**% | 81, 79, 72, 76% |
| slowest at ten times, s | 2.3 | 3.4 | 2.0 |

The second build gave **87**, 113 and 101% at 1, 2 and 5 times capacity, in one run each. At half capacity, all was normal 0.6 and 1.2 s after a stall of 3 s.
In a first run the peers had no priority over the machine's other work, and capacity fell to a quarter during each build's turn. It gave 37% and 57% for the callers, and 109% and 32% at ten times, which say little.
Simulated, 1,000 callers that are 10 ms away got 528 refusals in 4 s with the hold, and 39,900 without.

**A wrong guess** was that refusals would be cheaper when sent in bursts. They were dearer, probably since each burst began with a newcomer, for whom connections were closed. Hence the 3 s. Ten times capacity still misses 90%. Where the system does not report its backlog, every newcomer lets the refusals go.

## Also found

- [Requests dropped by a starved gateway, and an error that was no refusal](bugs/starved-gateway-drops-requests.md).
- [A heading that passed for a comment](bugs/heading-passes-for-a-comment.md). A first row with no hash still passes for a title, which loses no hash. An object that names `hash` twice gives the last, as other readers of JSON do.
- Estimates and answers by hash were read, and no fault was found. An estimate is an amount that has been run and compared. Every search of the node ends before its answer is streamed, so within the check for a reorg. `choice_reaches_a_record_unseen.py` passes.

The gateway's tests of overloads passed 24 times running, and the door's 20.

The budget did not shrink. Each of the door's rules has a measurement in its entry. Two bounds have none, and stay since they keep connections free when memory or cores run out first: on the line for cores, and on waiting for memory in an overrun.

## Changed tests

| test | verdict |
| --- | --- |
| `TestAnOverloadCostsNoGoodputAndFewConnections`, eased from 95% to 90% | only round trips of 100 ms need that: they get 94 to 100%, and the aim is 90. With none, 95% is back |
| `TestSilentPeersLeaveConnectionsForRefusals`, from at once to 100 ms | sound. The request is now refused by a review, and that is its period |
| `TestThoseWhomASlowGateCannotReachAreRefusedAtOnce` | looser than its name. It counts who still waits, from both sides, and does not time a refusal |
| `TestDemotedPartsGiveWay…` | failed 2 runs of 20: its context's deadline raced with the budget's, at the same instant. A server gives a task no such context, and now the test does not either. Its checks are unchanged |
| four deleted scripts of estimates, and two eased | they demanded a low estimate for a record of the gas left, which is no longer promised. The Go tests now compare the whole output or trace, and still demand the least gas within a 64th |
