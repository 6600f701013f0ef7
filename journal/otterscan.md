# Otterscan, and an address's page

**Problem.** An explorer asks things that no item is keyed by: who created a contract, which transaction had a nonce, and "the 25 before this block, and is that all?"

## A creator, or a nonce

| option | cost | rests on |
| --- | --- | --- |
| walk the address's history from its start | one read for most contracts. A sender's millionth nonce takes a million, and anyone can lengthen a history before a creation | the attesters |
| halve the chain, reading the account each time | 25 reads in a row at 18 million blocks: 3 s at a read's median of 117 ms, by arithmetic | state roots |
| **read it at 8 blocks at once** | 8 rounds, and at most 80 reads in the test | state roots |

Only the last was built. Code and nonces never go back, since Larchain has no `SELFDESTRUCT`, so one search serves both methods.
A block that is refused does not end it: the others narrow the range, and only the two blocks round the change are needed. One whose holders are silent still uses up the request's time.

## Is there another page?

Otterscan wants to be told. Saying "yes" whenever a page is full gives an empty last page, so the search asks for one more match than the page has.
Pages have whole blocks, and a search ends with the block that reaches its limit. When one block both fills the page and reaches that limit, a second search looks for one match beyond it.

The gateway's own page lists from excerpts, of about 1.5 KB each. Otterscan wants each receipt's cumulative gas and its logs' numbers, which only a replay gives, so its pages cost the start of a bundle for each block.

## What was tried

Otterscan at `67ac2493` was built, and driven in Chromium against a devnet of 300 blocks. It is not part of the tests, which compare each method with the node's replay.
Its revert trace needs `vmTrace` and sources from Sourcify, which has no Larchain, so `vmTrace` was not built.
