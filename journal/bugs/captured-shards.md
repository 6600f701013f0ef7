# An owner who chooses keys can hold every copy of some shards

**Found by** the model that [bounded what one host may weigh](../identities.md), by counting. **It is fixed** by [anchoring identities](../anchoring.md). Below are the third and fourth attempts, which came before that.

**How it shows.** Of 65,536 shards, 100 hosts among 20,000 can take 5.8, where the aim is 5. On full disks they take 190, and 8 hosts among 200 take 216.

**Cause.** A peer chooses its key, and so its place. Chance leaves some stretches of the space with no honest peer, and an owner can see which.

## Wider cores

These ran on the placement rules themselves, with the open tests' ten seeds.

| change | 8 among 200 | 100 among 20,000 | places |
| --- | --- | --- | --- |
| ample room, a core of 10.6, as now | 0 | 5.8 | 10.97 |
| a core of 11 | 0 | 4.1 | 11.3 |
| full disks, an inner core of 6, as now | 216 | 190 | 8.3 |
| an inner core of 8 | 0 | 30.4 | 9.1 |
| an inner core of 11 | 0 | 4.1 | 11.2 |

Cores of 11 pass both open tests, and fail the three tests that bound the places. I did not keep them. The owner still destroys four shards, so the tests would pass over a bug that stays.
And full disks have no room for a third more copies, which the open test does not model. The 0 of an inner core of 8 is luck: 200 seeds give 46.

## Places that no key can choose

The earlier attempts only tried rules of distance, which cost a copy to divide the shards by e. Suppose that a further place goes by a hash of the shard and the *host's address*, among all hosts.
The owner then wins it only by its share of the hosts. `experiments/hostdraw` models that, and gives the product's figures where no place is drawn. These are means of 200 seeds.

| drawn places | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| 100 among 20,000, ample room | 2.4 | 0.04 | 0 | 0 |
| the same on full disks | 186 | 0.9 | 0.01 | 0 |
| 8 among 200, ample room | 1.5 | 0.06 | 0 | 0 |
| the same on full disks | 315 | 12 | 0.4 | 0 |

So a fix is possible: one drawn place divides the shards by 26 or 200. The third row also shows that the 0 of ten seeds, for 8 hosts with ample room, does not last.

It was not built, since it is a new design. A drawn holder lies anywhere in the space, while the walk, a client's search, the bridge and the census all look near a shard's point.
Each drawn shard brings its holder about eleven partners to ping and audit, and among 200 hosts that is everybody. The model also gives the owner no choice of addresses, which one with a large IPv6 block has.

## One vote for each host

The owner's hosts stand together in every stretch that it takes, as honest hosts do not. So a rule might count hosts that keep meeting as one. No such rule can do better than to leave each host one key.
I measured that on the placement rules, and gave the owner only its best stretches, with eight keys in each. These are means of 200 seeds, and of 40 among 20,000.

| keys for each host | 4, as now | 1 |
| --- | --- | --- |
| 8 among 200, ample room | 1.5 | 0 |
| the same on full disks | 315 | 100 |
| 100 among 20,000, ample room | 2.6 | 2.2 |
| the same on full disks | 180 | 104 |

It fails: one empty stretch has most of the shards, and eight keys take it. It would also leave three quarters of a large honest host unused.

**Test:** `TestAnOwnerThatGrindsFreelyTakesNoShardEvenFromFullDisks`, in `internal/replica/placement`. It replaces two that were expected to fail. They allowed 5 shards in the mean of ten seeds, and it allows none in any of 200.
