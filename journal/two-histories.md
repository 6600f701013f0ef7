# What the pin proves, and what only honest attesters can

**Decision.** A block below the pin verifies only through the pin. Past the pin a client believes a quorum's signatures. That is an assumption, and no check in the client can replace it.

## A fork below the pin

A pin holds only its peaks: for 600 blocks, the hashes of blocks 0 to 511, 512 to 575, 576 to 591 and 592 to 599. Evidence, or a holder that has been away since, has a signed checkpoint of 100 blocks.
Every node that it can give lies inside the first peak. To link the two takes the hashes of blocks 100 to 511, which came after it.

Now take two worlds. In one, those 100 blocks begin the pinned history. In the other, the attesters signed both them and another history, which is pinned. The proof is the same in both,
so without the link a reader accepts in both worlds, or refuses in both.

The third release accepted, since a quorum that forks can also fork past the pin. That was the wrong guess. Two devnets with one seed had the same keys, and so did a node with its own backup:
two histories with no malice, and `verify` printed "Verified against root.json (pinned at block 520)" for a block that this pin contradicts. A refusal is an allowed answer, and that is not.

| option | outcome |
| --- | --- |
| accept signatures where there is no link | the wrong answer above. It stays as `verify --signed-only`, whose verdict names no pin |
| put every epoch's root in the root file | 1.1 MB for 18 million blocks, against 4 KB, and a checkpoint's last, partial epoch still has no link |
| keep the earlier pins in a renewed root file | evidence of a block that was newer than the pin of its day still ends short of the next one |
| put a short digest of each header in the root file | it works. But a forger can try headers until one fits, so each needs 16 bytes: 288 MB. No root file can be smaller and tell every header from its rivals, since the evidence was written before it and cannot help |
| refuse, and nothing more | 20 lines. But all evidence soon needs its own root file, and one unlinked locator ends the search |
| refuse, and make the link easy to get | chosen |

## Getting the link

| who needs it | how | why not otherwise |
| --- | --- | --- |
| a holder | it already fetched the epoch that closed without it. Now a newcomer also fetches its pin's epoch, 16 KB, and `tracewell pin` gives keepers every epoch up to a new pin | newcomers cannot know at which size a holder left. If each fetched all epochs since its pin, a year would cost each 84 MB at one block in 12 s |
| a client that traces | it does not: the holder completes its own proof | so a trace has no new request, and the usual proof, a path to the client's own peak, takes the same code as before |
| a reader of evidence | a request for the missing siblings, 32 bytes each, and the block's head from its holders, at once | the request alone fails with peers of the third release, or where only the holders know the epoch. The head alone fails for a lost block, which is when evidence matters most |

A link starts with the node at which the evidence ends. Without it, a false link and a fork would look the same, and the reader could neither ban the liar nor report the conflict.

Peers still take signatures from each other below their pin. With the strict rule there, peers that all got a new root file before any had reached it could not audit each other, and so could not retire.

**What is left.** If an earlier release has renewed a pin by [a removed root file](bugs/removed-root-file-moved-the-pin.md), no bridge runs, and no peer has the epoch, its blocks are refused under that pin, and served under the older one.
Keepers were not repaired as holders are, so [items have replaced them](epochs-as-items.md).

## A false state root

Peers [leave a block's new state root to the attesters](load-roofline.md). Checking it would protect no client, which trusts no peer: one that traces the next block takes that root from a signed header, whoever serves it.

## The node's word

Larchain has no consensus, no proof of work and no signed transactions, so anyone can make 128 valid blocks on top of any block in a second. An attester that asked to see them would learn nothing.
Which valid history is the true one is therefore the node's word, and only as good as the path to the node. `--source` takes an `https://` URL for that. Over plain HTTP, whoever changes the traffic chooses the history.
Even then an attester [signs only one](bugs/restored-in-place.md).
