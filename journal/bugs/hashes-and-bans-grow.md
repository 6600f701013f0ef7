# A peer's header hashes and a client's bans grow for good

**Found by** the project's own records. The hashes are still open.

## Header hashes

**How it shows.** A peer with room keeps a file of about 24 KB for each epoch of 512 blocks that it has followed, whether or not a stub needs it. That is 48 MB for a million blocks.
The files count toward `--capacity`, and [a full peer](history-outgrows-reserve.md) adds none for epochs of which it has no item. So they cost room, and break no limit.

**Why it is not fixed.** Two ways were worked out, and neither was built.

| way | why not |
| --- | --- |
| apply the full peer's rule always | A block has hundreds of locators, so a peer has an item of nearly every epoch, and little would go. And a peer that was away when an epoch closed gets its hashes from these files. With no bridge it would be left with a remnant, which proves nothing to a root file with a later pin and no attesters |
| complete each stub when its epoch closes, and then drop the file | It rewrites every record that was stored at the tip, and adds 288 bytes to each. From 86 items in an epoch, that takes more room than the file. It fails the returning peer too |

**Test.** `TestEpochsThatNoItemNeedsDoNotPileUp`, under the tag `open`.

## Bans

A ban stays, by promise 4a. Each takes 16 bytes on disk, and an address has at most 16 saved in one spell of lying, so they grow with the liars' addresses and hardly with their keys.
`TestNoBanIsForgottenAndOldOnesTakeLittleRoom` and `TestSavedBansStopGrowing` hold that. Nothing was changed.
