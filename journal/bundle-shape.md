# The shape of a bundle

**Decision.** The witness is a tape in touch order, cut at transaction boundaries. A client fetches and
verifies only the prefix that its transaction needs.

## The problem

A trace needs the state that its transaction reads, and the header commits only to the state before and
after the whole block. So every earlier transaction must be replayed: nothing else shows that they did
not write those keys. The question is how few bytes that takes, and how soon a wrong one is noticed.

## Bytes and CPU

    cd experiments && go run ./witness

The sample is every 14th of the first 100,800 blocks of seed 1: 7,200 blocks, with 54 transactions on
average. A trace draws a block and then a position, as workloads do. The experiment parses each tape
with a reader of its own, writes the same opened tree as a minimal multiproof, and checks that against
the state root.

| KB in a block | mean | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| tape | 142.0 | 137.0 | 348 | 1,267 |
| minimal multiproof | 142.4 | 137.6 | 349 | 1,261 |
| multiproof without the paths that replay could supply | 130.2 | 126.2 | 315 | 1,099 |
| head | 3.8 | 3.5 | 10 | 58 |
| transactions | 5.4 | 4.9 | 16 | 89 |

A tape sends a sibling's hash and may open that sibling later. A multiproof saves those hashes, and
spends as much on paths, so the two are equal. Without paths it is 8% smaller, but then nothing can be
checked until the whole block has run on unproved values.

| KB for one trace | mean | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| whole bundle, no code | 154.5 | 147.3 | 376 | 1,414 |
| **prefix, no code** | **88.3** | **75.9** | **282** | **1,334** |
| whole bundle, with packed code | 213.1 | 204.3 | 488 | 1,764 |
| **prefix, with packed code** | **122.9** | **107.1** | **373** | **1,663** |

The prefix is 57% of the bytes on average, but 75% at p99, where the long prefixes are. It is more than
half because early transactions pay for the top of the tree and for popular code. A multiproof cannot be
cut, so it costs the rows for the whole bundle.

Times are the least of three runs on one core of an AMD EPYC, which other work was loading, over every
eighth block of the sample, at commit 5b98dca. Both proofs were then hashed with `sha256.Sum256`.

| ms | mean | p50 | p99 |
| --- | --- | --- | --- |
| check the whole tape, and keep its tree | 1.13 | 1.08 | 2.5 |
| check the whole multiproof, and keep nothing | 1.09 | 1.05 | 2.4 |
| verify the whole bundle: replay and state root | 3.78 | 3.56 | 9.0 |
| **verify up to the middle transaction** | **1.63** | **1.49** | **4.2** |
| unpack and hash the code for that | 0.25 | 0.23 | 0.66 |
| run that transaction again under `callTracer` | 0.035 | 0.014 | 0.23 |

So the tape costs no more than the multiproof in storage or CPU, and saves a trace 43% of its bytes and
57% of its verifying.

## On the network

The rivals are patches in [experiments/variants](../experiments/variants), against commit d90e4ff. The workload is the
reference one scaled down: 200 peers on `wan`, 20% dishonest, 100% churn an hour, 400 blocks, and 2,000 clients that
send 200 requests a second for 70 s. The clock is simulated, so computing adds nothing to latency.

Each cell has seeds 2 and 3, with one run of each: about 9,450 warm requests and 570 first ones. A first p99 rests on
six samples, and a gap of 100 ms in it means little. Calls, bytes sent to clients, and the CPU of the whole simulation are
for each request. Storage is for each honest copy of a block. No answer was wrong, and no stored transaction refused.

|  | p50, ms | p99, ms | first p99 | calls | KB sent | KB stored | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **one bundle, prefix** | 205 / 219 | 671 / 719 | 970 / 885 | 36 / 37 | 142 / 150 | 242 / 255 | 19 / 22 |
| three lookups | 218 / 227 | 675 / 722 | 973 / 891 | 69 / 70 | 160 / 167 | 249 / 262 | 28 / 30 |
| one bundle, whole | 229 / 248 | 769 / 813 | 1,015 / 1,000 | 37 / 38 | 244 / 262 | 242 / 255 | 27 / 28 |

**The whole witness** costs about 25 ms at p50, 95 ms at p99, and nearly three quarters more bytes. On a real clock it
would also verify for 2 ms longer.

**Three lookups** lose far less than one might expect: 10 ms at p50, and nothing measurable at p99. This is their best
form. All three keys follow from the block's number, so the lookups run side by side, and the two small ones seldom
outlast the witness. What they cost is nearly twice the calls, a third to a half more CPU, and two more sets of
holders that must each be alive. Lookups made one after another were not run.

The header and the block were real items there, stored and repaired under their own keys. But the witness was the
product's bundle, which repeats the head and its transactions. Leaving those out would save about 7 of the 17 KB more
that it sends.

## Smaller choices

- **Inputs are packed.** Dropping the leading zeros of each 32-byte word took transactions from 9.3 to
  5.4 KB a block. A general compressor has no single valid output, which resuming from another holder
  needs. Run-length coding can grow an input by half, past the largest item; this grows it by 3% at most.
- **The head lists every transaction and receipt hash**, 2.5% of a bundle. That lets each part be
  checked alone, so a wrong part has one sender.
- **After a wrong part the good ones are replayed**, with no undo log. That costs one more prefix, and
  only when somebody has lied.
