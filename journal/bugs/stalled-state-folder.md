# A stalled state folder hung the gateway

- **Found by:** a tester (a model), on the released program.
- **How it showed:** with the folder's file system frozen, requests, `/health` and `trace` gave neither an answer nor a refusal.
- **Cause:** each request ended by saving its news, under a lock and with no deadline.
- **Fix:** the folder is used only in the background. A request waits for a save until that is 250 ms old, opening 3 s, and closing 10 s. `trace` prints its outcome before it closes.
- **Tests:** `TestStalledDiskHoldsUpNoRequest`.
- **Cost:** on a slow disk, a client that is killed just after a request may lose that request's bans. One that cannot read its folder within 3 s starts with a new key.

A tester (a model) saw by reading that such a client then went without its folder, and so its bans, for its whole run. It now loads and saves the folder once the disk answers. No test stalls the opening.
