# Copying to every nearer newcomer, or replacing only lost copies

**Decision.** A shard is copied to every newcomer among its 8 nearest hosts, or within its radius. The
displaced holder keeps its copy until it needs the room. Two newcomers beyond the radius now [wait in reserve](upkeep.md#newcomers-in-reserve).

## The problem

At 1 GB a peer and 15% churn an hour, replacing each leaver's share costs 0.33 Mbit/s a peer. Filling each
newcomer too was expected to double that, and the aim for all upkeep is 0.6.

## Options

The rival is `experiments/newcomers/lazy.patch`, against a7a7c95. It lets those that hold a shard keep their place, so only a
lost copy is replaced, on the nearest peer without one. It also turns the radius off, which would bring every
near newcomer back in. Setting its `tenure` to 12 or 0 gives the two rows between.

    cd experiments && go run ./newcomers

64 simulated peers on `wan`; one dies and one joins every 25 s; the 64 deaths after the first 64 are
measured. A share is what one peer holds at exactly 8 copies. Mbit/s is computed from it, for item bytes only.
Two seeds each, at a7a7c95.

| policy | shares copied a death | Mbit/s at 1 GB, 15% | copies | among the nearest 10: mean, fewest |
| --- | --- | --- | --- | --- |
| only lost copies | 1.08, 1.07 | 0.36 | 8.4, 8.3 | 7.6, 5 |
| the same, while a holder is among the nearest 12 | 1.10, 1.08 | 0.37 | 8.7, 8.4 | 7.8, 6 |
| every newcomer among the nearest 8 | 1.33, 1.27 | 0.43 | 10.5, 9.9 | 9.4, 8 |
| **the same, and the radius** | **1.38, 1.33** | **0.45** | **11.1, 10.5** | **9.6, 8** |

The guess of double was wrong. A displaced holder that keeps its copy is usually back among the 8 at the next
death, and then nothing is copied. On full disks that saving is lost, and the cost should be nearer two shares.
That was not measured.

Clients' latency came from the lab, simulated: 64 peers, 20% dishonest, 400% churn an hour for 20 minutes, the
second half measured, about 2,000 warm requests on each of two seeds.

| policy | p50, ms | p99, ms | upkeep, kbit/s, at 3 MB a peer | refused |
| --- | --- | --- | --- | --- |
| only lost copies | 181, 182 | 594, 580 | 59, 69 | 0 |
| every newcomer, and the radius | 181, 180 | 589, 558 | 73, 83 | 0 |

## Why the dearer one

Replacing only lost copies is 20% cheaper, and in steady churn clients hardly notice. It lost on the two
cases that are not steady, run as tests with the patch applied:

- After 48 peers joined 12, a block was on 3 of the 10 peers that a client asks first, and stayed so.
- With 10 identities ground round a key, every lost copy went to an attacker. Once the first holders had left,
  no honest peer had the block, and it was lost when the attackers left together.

The chosen policy passes both, and its 0.45 Mbit/s leaves room for headers, pings and audits under 0.6.
