# Why an unknown hash was `unavailable`

**Decision.** The rule stays: `not_found` needs a denial from most of the nearest peers. The client no longer forgets denials, and no longer copies its table from one peer.

## The problem

The outside check once got another reason than `not_found` for an unknown hash, on a devnet of 20 where half are dishonest. [The guess](refusal-reasons.md) was that half of the nearest peers were silent.
No peer of that devnet is silent about a hash that it lacks, and 1,240 tries on quieter devnets had not shown it again.

It took load, and new clients. Three such devnets shared four cores (two at first). On each, 300 new clients (200 at first), 100 at a time, traced one transaction and then asked for 8 random hashes.
A patched client logged what it knew of the nearest 11 peers at each refusal. Of 217 wrong reasons in the first 10,400:

| cause | count |
| --- | --- |
| A busy peer or a slow answer kept the search going. Every fourth round asks those who denied again, and forgot their denials meanwhile. The deadline fell in that gap | 209 |
| Six or more of the 11 were invented. The first fetch had ended when only a misrouter had answered, so it was the source of all 16 slices | 7 |
| Too few had answered in time | 1 |

Which of these the outside check met is not known.

## Options for invented peers

| option | why not |
| --- | --- |
| disregard the silent, or need fewer denials | a stored transaction whose holders are cut off looks the same |
| ping a copy's peers, and keep those that answer | a client that copies during a partition would forget the holders |
| take every slice from two peers | twice the traffic for each new client |
| find 8 sources first, for 500 ms, and then copy | built: 1 of 900 clients still had 10 invented peers, probably as that time ran out |
| **give each source two slices as it answers, and look for more sources meanwhile** | |

## Figures

| client | devnets' seeds | not `not_found` | clients with over 5 invented peers |
| --- | --- | --- | --- |
| before | 106 to 108 | 405 of 7,200 | 24 of 900 |
| keeps denials | 106 to 108 | 44 of 7,200 | 36 of 900 |
| and finds sources first | 106 to 108 | 0 of 7,200 | 1 of 900 |
| as built | 109 to 111, twice each | 28 of 14,400 | 0 of 1,800 |

The 28 came in three runs where the clients' process was so starved that stored blocks were refused too. In the 21 that were logged, at most 6 peers had answered, and no invented peer was among the nearest. The rest had no answer at all.

One stored transaction was called `not_found` in these runs, after 4 s. Its client had no table, two peers had denied it, and nine had yet to answer. A search now ends early only after six denials, or more than are outstanding.

The first version made a refusal late: the outside check's `faults` failed on seed 466992297. A new client in a partition ran out of time, and then spent the second
that it allows its copies on waiting for sources that were cut off. A client now ends at once after a fetch that failed.

## What is left

- In a large network the nearest peers all lie in one slice. If that came from a misrouter, an unknown hash there is `unavailable` until the slice is copied again.
- A client with no table knows the nearest peers only by hearsay. At its deadline it goes by those that have answered.
