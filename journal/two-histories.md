# What only honest attesters can give

**Decision.** A client believes a quorum's signatures wherever its pin cannot speak. That is an assumption, and no check in the client can replace it.

## A fork below the pin

A pin holds only its peaks: for 600 blocks, the hashes of blocks 0 to 511, 512 to 575, 576 to 591 and 592 to 599. Evidence, or a holder that has been away since, has a signed checkpoint of 100 blocks.
Every node that it can give lies inside the first peak. To link the two takes the hashes of blocks 100 to 511, which came after it.

Now take two worlds. In one, those 100 blocks begin the pinned history. In the other, the attesters signed both them and another history, which is pinned. The proof is the same in both,
and the reader's root file differs only in hashes whose inputs it does not have. So a reader accepts in both worlds, or refuses in both. Refusing breaks two promises:
that evidence verifies against a newer root file, and that a block is retrievable while one holder is in reach.

| considered on paper | why not |
| --- | --- |
| fetch the link from another peer | evidence is checked offline. Online, the peers that serve a fork can withhold the link, which looks the same as a lone old holder |
| put every epoch's root in the root file | 1.1 MB for 18 million blocks, against 4 KB, and a checkpoint's last, partial epoch still has no link |
| refuse what is not linked | `"attesters": []` in the root file already does that, for a reader who prefers it |

A quorum that signs a fork can also sign any block past the pin, so even a perfect link would leave the assumption in place.
`TestNoBlockOfAShorterHistoryPassesBelowThePin` and `TestEvidenceOfAForkThatSharesNoNodeWithThePinIsRefused` show the case, under the build tag `open`.

## A false state root

Peers [leave a block's new state root to the attesters](load-roofline.md). Checking it would protect no client, which trusts no peer: one that traces the next block takes that root from a signed header, whoever serves it.

## The node's word

Larchain has no consensus, no proof of work and no signed transactions, so anyone can make 128 valid blocks on top of any block in a second. An attester that asked to see them would learn nothing.
Which valid history is the true one is therefore the node's word, and only as good as the path to the node. `--source` takes an `https://` URL for that. Over plain HTTP, whoever changes the traffic chooses the history.
Even then an attester [signs only one](bugs/restored-in-place.md).
