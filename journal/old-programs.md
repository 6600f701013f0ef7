# No code is kept only for old programs

**Problem.** Several rules existed only to talk to earlier releases. Most probed for a feature by a *reset*, which also means "not now", so they misfired between two peers of one release too.
Stored data is another matter: every release's folders still open.

| deleted | what it did | what it cost today's programs | what an old program meets now |
| --- | --- | --- | --- |
| the bridge's probe for kinds of item | read a page, tile or epoch from each peer before offering one | a call to each peer, a state in the planner, and a minute without such offers for a peer that was short of memory | it rejects the batch and shuns the bridge for 30 s, so peers are upgraded first |
| the list of holders that cannot skip | asked again without a skip after a reset | a holder that was short of memory had to send a long part from its start | the resumed read fails at that holder |
| "busy" for a pull with bookmarks | told "not now" from "not understood" | two refusals for one cause, of which only the reset was tried again | it asks again without bookmarks |
| a certificate after a warrant | was read and ignored | nothing | the read is malformed |
| `tracewell notary`, `--notary` | kept set-up scripts running | nothing | a usage error |

**Kept, since they read stored data:** receipts of form 2, `notaries` in a root file and `notary_fault` in a scenario, saved routes of versions 3 and 4, and the store's earlier folders.

**Not chosen.** A version in the pong would allow upgrades in any order, at the price of a rule for each feature, for ever.

## What else could go

The aim was 22,000 lines in `internal/bridge` and `internal/replica`, from 24,277. The deletions above took 100.

| looked for | found |
| --- | --- |
| functions that nothing calls (`deadcode`) | none |
| fields that nothing reads, by a pass over the types | two, in repair's planner |
| runs of five lines that stand twice | import lists only. By reading: a checksum and a callback, now folded, and an intersection of two lists |
| one way to resume a transfer, for four | not tried. They keep different things: a part's unchecked start for its own sender, a client's checked parts, an item's start that several senders share, and blobs. All lie in `overlay/fetch` |

So the count falls only with a concept. The largest are the upkeep of locators, about 840 lines, which needs hashes to be found in the index alone, and the detection of crowds, which networks without anchoring still need.
