# Fewer parts, and quicker tests

**Decision.** One loop copies slices of the table, and three small functions judge how much proof a copy needs. The core stays larger than the first
release's: what is left is features, and not remains of old designs. CI runs its parts at once.

## How large the core is

    cd experiments && go run ./coresize -v ..

It counts the packages that find, fetch, place, store and repair items, without tests. A duration is *derived* if it names no unit of time.
Unnamed ones are counted too, so that inlining a constant gains nothing.

| | packages | lines | named durations | not derived | unnamed |
| --- | --- | --- | --- | --- | --- |
| the first release, `b6ef0fa` | 14 | 20,037 | 184 | 182 | 39 |
| before this work, `fa7f221` | 20 | 33,025 | 175 | 165 | 56 |
| after it and other work, `d7dfc36` | 22 | 34,224 | 168 | 158 | 56 |
| after a second reading and other work, `ba6ddb9` | 22 | 35,068 | 156 | 141 | 56 |

The aim was fewer lines than the first release, and under 91 durations. **Both are missed, by far.** Three searches for needless code found little:

| search | found |
| --- | --- |
| `deadcode`, from the program | three small functions, which only tests call |
| runs of six lines that stand twice | among the 60 longest, the core has only imports and declarations of the same shape |
| functions that six whole-network workloads never run (they cover 79% of statements) | features that those workloads leave out: partners, caches, very long parts, saved state, `status`, real sockets |

By reading I found two functions that only the lab or tests used, one formula written twice, and two constants that repeated another.
The growth is reachability (1,150 lines), hints and places, pointers, warrants, mirrors, partners and the budget. Each has an entry here with what it buys.
To be smaller, the product would have to do less.

I did not write each timeout as a multiple of one round trip, though most of routing's happen to be multiples of 750 ms. It would halve the count of
free durations and change nothing, and it would claim a reason that they do not have.

## One quantity, one name

A second reading listed every duration beside its comment, and merged those that must be equal for the product to work as it says. Most had only a comment to keep them so.

| now | was also |
| --- | --- |
| `transport.ClientPatience`, `AssumedRTT` | the fetch planner's own copies |
| `transport.MaxSilence` | an audit's base time, and the timeout of a pointer's announcement |
| `transport.TokenLife` | the life of a client's key; a token's renewal is two thirds of it |
| `transport.RetryTime` | how long a search, and a request for the newest checkpoint, wait for the last peer |
| `routing.ShortWait` | an appeal's timeout, and the first step of repair's backoffs |
| `hint.Near` | the round trip hoped of a bootstrap peer, and the queue at which an eager read gets an offer |
| `hint.FindingLife` | how long a client, a member and repair each remember a peer that failed |
| `plan.OverloadLife` | how long a queue is expected of the next search |
| `placement.BridgeWait` | how long a bridge waits for a busy peer, and how long repair leaves a gap to it |
| `bridge.firstRest` | the tick of the bridge's planner |

The 5 copies of a stored item, the limits on peers in a radius and on watched peers, the usual and the fast uplink, the last shard, the 11 likely hosts and the checksum of small files were each written two to four times too.
I left equal values apart where they answer different questions, such as the several waits of 1 s and of 10 s.
The reasons that I added to other durations say what each is set against. They are not results of a sweep.

No value changed. With `-repeatable` and seed 7, `small/liars` and `small/churn` give the same histories byte for byte at `eaef0ae` and `615e216`.
Across the later renaming in repair and the bridge, `77f4551`, the histories of `small/churn` and `small/tip` differed, and I did not find why: a seed is only known to fix a run [for one binary](simulator.md).
So I compared the compiler's output. Of 12,172 functions, all but two have the same machine code. One is a wrapper that I removed, and the other, `Planner.Nudged`, differs in its source only by names.

**What is left.** `planner.wakeAt` answers a question and also books a wake-up, and so do the predicates that call it; the fetch planner's `forecast` notes a time.
"Place", "offer", "pull" and "settled" each still have two meanings, which the glossary lists. The tests' time and the workload's p99 were not measured again.

## One copier

Peers, clients and bridges each had a loop that asked for a slice, raced the sources and compared their answers. `status` used a fourth way in.

| option | verdict |
| --- | --- |
| One rule for all: the client's, where two opinions agree on three quarters | Not built. A liar could hide a quarter of a slice from a bridge. And tables that are still filling never agree, so each joining peer would take three copies for one |
| One rule with switches | Sketched, not built. It needed four switches, and each node used another combination |
| **One loop, and a pure judge for each kind of node** | Kept: `routing/copy.go` and `standards.go` |

It saves only about 50 lines of 485, where I had guessed 200, and splitting the package then added over 100. The gain is that the three rules stand side by side, and have a test with no network.
Three things changed. A bridge no longer insists on two answers from a slice's own members, since its second survey asks those anyway. It asks further peers
when one lags, as a client does, and not each second. And `status` surveys as a bridge does.

| simulated, one run each | before | after |
| --- | --- | --- |
| `readpath -clients 800`, seeds 21 and 22: warm p50 / p99, ms | 148 / 293, 145 / 278 | 148 / 298, 145 / 280 |
| the quick workload, seeds 9601 and 9602: warm p50 / p99 | 143 / 261, 145 / 264 | 143 / 264, 144 / 260 |
| its CPU, s | 407, 328 | 411, 330 |
| `crowd -peers 500 -first-packet 3s`, seeds 22 to 24: tables after 40 s, % full | 89.5, 89.2, 87.3 | 90.4, 91.2, 87.9 |

**A wrong guess.** I gave a sample the client's 3 s, where a peer had given it 2, and took that for harmless. Tables were then 85.6 and 85.3% full, on both seeds
about 1.3 s behind. A round of copying ends with its slowest slice, and on a cold path most samples time out. With 2 s for all, the loss is gone. Seed 9601 ran with the 3 s.

## What stopped a newcomer

A model that had not seen the code followed a trace, a write and a repair from `architecture.md`.

| what stopped it | what was done |
| --- | --- |
| The steps named packages of up to 35 files, and no way in | Each step names its functions, and a test checks that they exist |
| "Hint", "witness", "slice", "crowd", "reach" and "place" each had two to four meanings in the code | Most keep one, and the glossary lists the others |
| `routing` was three things in 3,750 lines: the table, a peer's pings, and the check for routers | `routing`, `membership` and `reach`. A client now imports only the first |
| `explore` steered by `unsettled`, `stale`, `ripe`, `grew`, `busy` and `filling` | A type with no I/O, `cadence` |
| `courtesy`, `Desk`, `tie`, `rota`; `mayRehint`, `waitUntil` and `candidate`, which changed things | Renamed |

A second model, also new to the code, then read the manual and most of the core.

| what stopped it | what was done |
| --- | --- |
| The page used "checkpoint", "stranger", "128 deep" and "warrant" before saying what they are, and never said what a trace needs | It opens with that, and explains each term where it first appears |
| Nothing named the code between two steps: how a request reaches its handler, or a planner's decision its call | `peer.Peer.run`, `fetch.run.loop`, `admit.Sender.Offer` and `repair.Repairer.do` are named |
| "Witness" was also a guide that tests for overload | That is a *canary* |
| `usurps`, `judged`, `due`, `mayAppeal`, `BannedKey`, `Admits`, `caches`, `shuns`, `keepsPlace` and `mayOffer` looked like questions, and changed things | They are verbs |
| `haste`, `absence`, `hesitation`, `term`, `bereftAt`, `hollow`, `grudges`, `unfed` and `makeDo` | Named for their use |
| The protocol pages packed up to five rules into a sentence | Tables and lists, with the purpose first |

## Where the tests' time goes

At `fa7f221`, one package at a time, on a machine that was several times overloaded. That inflates the CPU, and the wall time more.

| package | CPU, s | wall, s | CPU in the first release |
| --- | --- | --- | --- |
| `workloads` | 2,354 | 632 | 281 |
| `repair` | 964 | 221 | 335 |
| `routing` | 472 | 103 | 76 |
| `bridge` | 325 | 86 | 97 |
| `repair/sim` | 287 | 228 | |
| `devnet` | 191 | 122 | |
| `census`, and eight more that have networks or disks | 243 | | |

All that CPU is four minutes of 20 cores, so the wait came from doing things in turn.

| change | gain |
| --- | --- |
| `workloads` ran its real processes, then its simulations, then the rest. They now overlap | up to 214 of its 632 s |
| The longest simulation ground its crowd's keys on one core, with the clock stopped | up to 28 of its 225 s. The keys are the same |
| CI ran the linter, the tests, the browser, the packages and the outside check in turn. With 16 cores they run at once | not timed on an idle machine |

One whole run, beside other work at a load of 150, took 925 s. The outside check had 307 s, and the longest test 648. The linter and the browser tests were then one part, of 609 and 316 s, so they are now two.

The longest simulation's profile is flat: no function has 4%. Its largest piece is the choice of mirrors, at 12%. No workload, seed or limit was changed.

## A rare failure that was a fault

In that run `TestAFalseClaimToBeReachableCountsAsNoCopy` failed, and I suspected the new survey. It failed once in 200 runs with the old one too.
A count of the checks by dialers showed the cause. Among 24 peers, a draw ran out at five to seven noes about once in each run, and an undecided check passed the hidden peer for 30 minutes.
Lowering the eight noes would let liars fail honest peers more often. So hosts that have not voted are drawn again, twice at most. The test had failed 7 runs of 832, and now failed none of 937.

## A test that needs a processor

`TestMachines` kills half of 16 real peers and allows a request 3 s. It failed once in CI, with one refusal. Beside a whole CI run and 15 copies of itself, at a load of about 160, it failed 33 runs of 64.
At a load of about 120 it passed 36 of 36, while `eaef0ae` failed 5 of 16. No refusal was traced, so starvation is only the likely cause. The test is unchanged, and CI now runs it only before the simulations start. I first counted on Go's cache to spare the second run; it ran again, and failed again.
