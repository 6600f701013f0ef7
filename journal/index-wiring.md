# Signing, placing and serving the index

**Decision.** The index runs beside the chain, and nothing waits for it. Attesters replay each block a second time for it, the node gathers their signatures, and bridges place pages in lanes of their own.
Peers repair pages as they do locators. A question rides in an ordinary read.

## The problem

[The format](index-format.md) existed only as libraries. It had to reach networks that have stored a chain already, and must not slow a checkpoint, a block or a trace.

## The choices

None of the options in the last column was built, so they have no figures.

| question | chosen | weighed against |
| --- | --- | --- |
| where an attester gets a block's notes | a second read and replay, on another goroutine | Notes from the checkpoint's replay would save that read and about 2 ms a block. But a stored chain needs the second path anyway, and the checkpoint's replay would have to keep the executions of the heaviest blocks. This is the first thing to change if attesters are short of bandwidth |
| how it knows that an old block is in its history, of which it keeps only the peaks | it links the blocks by their parents' hashes, and signs nothing until they reach its newest saved hash | Proofs of each header would let it sign as it goes, and need a second copy of history in its folder |
| how the node keeps signatures | one file for each attester, never synced. Each is checked again before use, and the answer to a vote says where to go on | A synced file needs its own recovery, and this covers damage and restores too |
| how a client learns how far the index reaches | it does not. A table that holders lack is replaced by its children, and at last by its block | A claimed size could be false, so the fallback would be needed as well |
| how a question travels | at the end of a read | A request of its own would repeat the read's directions, pointers and refusals |
| who counts pages | holders compare digests. A bridge that follows the chain compares each shard's count with what it has placed | Holders could count from the newest page that they have. But they cannot make a missing page, and only a bridge can |

A peer replays one bundle at a time, as background work, and keeps the last megabyte. It refuses a bundle of over 4 MiB with its code before it replays anything.
My first bound was on all questions in hand. One host could fill that with replays, and then even hints were refused. Now only replays queue, and a host gets half of the places that are free.

## What went wrong

- A stored page crashed its peer, whose record of arrivals had room for two kinds of item.
- Two valid copies of a page can have different signers. A bridge's spot check compared bytes, so a second bridge would have failed every honest holder. Repair's proofs had the same fault. Both now leave out the seal.
- `status` audited one item of each kind, with a verifier that knew no pages. It failed all 20 peers of the operator's page. A census now reads only bundles and locators.

## Measurements

`lab generate --variant state`, on `wan`, with a fifth of the peers dishonest in six ways, and hosts that leave once an hour. Each row is one run, and nothing was tuned on it.
No answer was wrong or refused. Times are p50 / p99 in ms, for clients that have asked before. KB are the replies to a request's own calls.

| | balance | token transfer | swap | all calls |
| --- | --- | --- | --- | --- |
| simulated: 200 peers, 3,000 blocks, seed 41 | 113 / 255; 1.5 KB | 277 / 745; 6.7 KB | 193 / 2,119; 9.7 KB | 224 / 1,169 |
| the same with 100,000 blocks, at scale 0.02 | 116 / 253 | | | 226 / 563 |
| 60 processes on 10 cores, 500 blocks, no mirrors, seed 42 | 162 / 412; 1.4 KB | 330 / 931; 6.6 KB | 311 / 682; 13 KB | 291 / 851 |

There are about 1,500 to 1,900 balances in each row, but only about 100 calls of each kind, so their p99 is the worst or second worst. The slowest swaps were at the two newest blocks, and I did not find why.
A balance took 8.0 calls at 3,000 blocks, and 9.8 at 100,000, where 3.0 KB reached the client's socket for each.

| traces, p50 / p99 in ms | alone, with no index | beside as many balances, and a fifth as many calls |
| --- | --- | --- |
| simulated, 3,000 blocks | 101 / 224 | 103 / 245 |
| 60 processes | 131 / 392 | 127 / 337 |

The p99 moved by 1.09 and by 0.86 times, so one run cannot tell the effect from noise. A simulation charges nothing for a replay.
On real processes a peer went from 2.2% of a core to 3.6%, which is 1.1 ms a question. Its peak memory stayed at 47 MB. At 3,000 blocks the peers' disks held 6.8% more, tiles included.
