# A lost page or tile comes back only through a bridge

**Found by** reading the design. `TestALostTileComesBackWithoutABridge` shows it, under the tag `open`. It is not fixed.

**Cause.** Peers rebuild locators because a bundle's head has all that they are made of. Nothing on the peers has that for the index.

- A tile is a part of block 0's state. A key that no block has touched is in no bundle, and its hash does not give it back.
- A page's rows could be made again by replaying its blocks. But a page is valid only with the attesters' seal, and a table of one page has its seal nowhere else. Peers cannot sign.

| option | why not |
| --- | --- |
| more copies, or an erasure code | a total loss becomes rarer, and is as final |
| peers ask a node or the attesters | that is a bridge, with an address in every peer |
| put each seal in a later item too | it would save only pages, with a new format, and a page of the highest level takes a replay of its whole table |

So once every copy is gone, only a source can restore them. A following bridge does that after two censuses, and a bridge with `--to` before it ends. Until then the state is refused, never wrong.
