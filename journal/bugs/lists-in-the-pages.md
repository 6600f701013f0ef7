# The pages' lists lost the reader's place, and sound evidence looked like a failure

**Found by** a tester (a model), in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| Back or a reload showed a list's first page | only the scroll position was kept | the history entry also keeps the oldest block listed, and the list is fetched that far again |
| an account's evidence had "The list is incomplete" in red, and a list's rows led to refusals | the page offered what only a gateway can answer | with no gateway, there is no such list and no such link |
| a proof of absence had no "Verified" | it was shown as any refusal | it has the verdict, with the last block that it covers |
| on a phone, the changes, senders and values were off the screen | seven columns | rows wrap |
| evidence that was too large named a range in hex, with no field for it | the gateway's words were shown as they are | a link to the shorter list, and fields for the range |

**Cost.** Going back fetches a list's pages again.

**Left.** The shorter range is half of what the gateway had done, so it is smaller than it need be.

**Tests.** `test/clients/lists.test.mjs`.
