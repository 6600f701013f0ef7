# A search that no crowd can stop

## The problem

The release's search had a fixed reach, and guessed at overload from symptoms.

- It asked the nearest 11 hosts, and doubled three times. So 100 to 200 deniers round a key hid it (40 of 100 locators `not_found`), and so did honest growth round a holder (89 of 128).
- `patience` held each hedge back by 80 ms for every transfer that had sent nothing, on the theory that several holders seldom stall together. 24 stallers round a key made a fifth of requests fail.
- `starved`, `backlog`, `narrow`, `held`, `line` and `contested` each answered one symptom, and all branched inside one loop that also did the I/O. A failing case could not be run again.

## What was built

`fetch/plan` is pure: events and the time go in, calls come out, and a seed fixes the run. Its tests drive it against modelled peers,
500 seeds in two seconds. `fetch/finding.go` turns tables into lists, and `fetch/run.go` does the I/O. An audit's read from one peer (`from.go`) needs no planner, and no longer goes through one.

Three rules replace the symptoms.

1. **The window grows by one for each failure**, as in slow start. There are no rounds. 300 identities take seven round trips at worst.
2. **Silence counts only once a later call has been answered in time.** This is how RACK (RFC 8985) tells a loss from a slow path. Failing that, one peer is written off
   at doubling intervals, and a guide that has nothing to do with the key is asked. Those round the key can fake silence and "busy", but not the guide's.
3. **Parts go to as many untried holders as have let the fetch down.** Without this the window finds the honest holder's offer, and the schedule still tries the offers one at a time.

## Options for telling overload from a crowd

| option | why not, or why |
| --- | --- |
| a token bucket for hedges, as gRPC's retry budget | Not built. A client that asks once in 20 s always has a full bucket, and a crowd drains it. Sized for 300 stallers it does not protect; sized for overload it does not get through |
| count silence, as the release did | the fault above |
| a later answer as the proof | chosen. A dead line meets under 25 calls in 8 s, and a crowd of 300 of any behaviour is passed (`plan.TestADeadLineOrABusyNetworkMeetsFewCalls`, `TestNoSybilClusterHidesALastCopy`) |

It first missed one kind of overload. A short "not here" passes a peer's queue, so with every uplink full the guides still answered promptly, and each request asked 30 peers.
A denial now says if its sender has a queue, and then proves nothing.

## Crowds, measured

`workloads/crowd`, simulated, 300 identities, every request from a new client, one run each, before hints were used. No stored transaction was refused.

| the crowd | round a bundle: p50 / p99 ms | round a locator |
| --- | --- | --- |
| denies | 362 / 1,334 | 379 / 958 |
| stalls | 678 / 2,355 | 392 / 1,304 |
| drips | 1,200 / 2,243 | 397 / 1,192 |
| sends junk | 1,203 / 2,928 | 315 / 1,135 |
| is sly | 1,010 / 2,939 | 497 / 2,259 |
| misroutes | 240 / 870 | 514 / 1,749, after the second fix below |

## What failed, and wrong guesses

- **Liars were caught one a round trip.** I had counted only stalls toward rule 3. The modelled crowd of 300 liars outlasted the deadline on 4 seeds of 5, though the lab's had passed.
- **A new client took all its guides from the last search.** With 300 misrouters round a locator, those were all misrouters, and the bundle was never found (1 of 40).
  Guides and sources of slices are now drawn by place, so a crowd counts as one, and the root file's peers are asked before a search gives up.
- **Three ways were not enough.** On `cities`, one new client in 1,500 drew three liars in a row from the root file, and said `not_found`. With no table it now asks eight.
- **Peers that have just restarted know hardly anyone.** Their regions named two peers, who duly denied the item. A region that is smaller than the set of peers that have answered now ends no search.
- **A holder that was written off stayed so** once its call had gone. On a mobile line every holder can be written off once, and one fetch in 7,000 then sat out its deadline.
- **A brief search for a cache fill was a mistake.** It asked only the nearest 11 hosts, to keep one peer's search from setting off the next. Behind 20 deniers no cache ever found a hot last copy, and 16% were refused.
  Fills now search as clients do, and their reads simply do not count as demand: 0 refused, p99 1.9 s.
- **The scan for gaps was quadratic** in the 4,001 parts that a whole block may have until its head has come. The simulated clock hid it; a profile showed 3 s for one trace.
