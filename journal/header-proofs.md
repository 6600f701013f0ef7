# Proving headers to a client of any age

**Decision.** A proof is a path to one of the asker's own peaks. Only for a block past the asker's checkpoint does it carry
a signed checkpoint, opened just enough to show the block and the asker's peaks.

## The problem

Every reply needs a header proof, and a locator's should fit a datagram or two. Signatures and consistency in each would
cost bytes and, more, three signature checks. Yet a client with a years-old root file must be served by any peer, and no
peer can keep every header hash: 18 million are 576 MB.

    go test ./internal/history -run - -bench Proof

At 2,000,001 blocks, 3 signatures, on one core of a busy AMD EPYC:

| proof | bytes | prove | verify |
| --- | --- | --- | --- |
| path to the asker's peak | 676 | 3.5 µs | 5.3 µs |
| with a checkpoint, from size 123,456 | 1,416 | 7.2 µs | 358 µs |

## Choices that were reasoned, not measured

- **The asker's peaks are sent back to it.** Leaving them out would save about ten hashes. But then a changed byte and a
  second signed history both end in "the root does not match". One must ban the sender and the other must not, and a liar
  must not be able to cause a `conflicting_checkpoints` refusal.
- **Consistency from an old size is rounded down to its epoch**, by a rule that the sender cannot choose. Letting it choose
  would let it skip the check at the tip, which is where a conflict would show.
- **A peer that is behind says so.** It could send its own older checkpoint, but the client could check only the
  signatures, and its pin would then protect nothing.
- **Stubs are never rewritten.** Filling in paths when an epoch closes means changing items in an append-only store. Keeping
  that epoch's 16 KB of hashes is one file, and serves peers that were away. It grows by 32 bytes a block for as long as a
  peer runs, and nothing prunes it yet.
- **`sumdb/note` is not used.** Its text form and key hints have bytes that a verifier ignores. What is signed is still
  a C2SP checkpoint's body, and a test holds the tree to `tlog.TreeHash`.

## Spreading checkpoints

Each node tells a few fixed partners. 200 nodes on the simulated `wan`, three runs of `TestCheckpointSpreadsByItself` for each
value of `fanOut`, with no hints from neighbours' pings:

| partners | nodes reached in 4 s | bytes sent by a node for a checkpoint |
| --- | --- | --- |
| 2 | 151 to 167 | 750 |
| 3 | 188 to 194 | 1,000 |
| **4** | **193 to 197** | **1,140** |
| 6 | 198 to 200 | 1,400 |

Four leaves few enough for pings to catch. Three things were wrong at first:

- Partners were the peers nearest to random points, and four reached only 176 of 200: a peer in a crowded part of the space
  is hardly ever the nearest. They are now drawn from the nearest 32.
- A pull had 30 s, so four nodes that announced and then stalled could take every slot. Each call now has 3 s, plus time for
  its bytes.
- A checkpoint that arrived before the announcing goroutines had started was never announced.
