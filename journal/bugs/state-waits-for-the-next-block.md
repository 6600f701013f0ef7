# State at the newest block was refused while peers were dead

- **Found by:** a tester (a model), on the released program.
- **How it showed:** with 7 of 24 peers dead, a balance at `latest` was refused after 7.5 s, though its block came in 20 ms.
- **Cause:** the search for the next block, which did not exist, took all the time.
- **Fix:** the block itself is tried beside that search: after a tenth of the time if it is the newest, and otherwise after half. Cutting the search short was rejected, since it is what finds a block whose checkpoint some peers hold back.
- **Tests:** `TestStateDoesNotWaitForANextBlockThatNeverComes`.
- **Cost:** such a read takes 0.75 s.

## The fix halved a slow line
A tester (a model) found a balance refused whose next block took 6.4 s: at half time the other block was fetched beside it. That is left out if over a quarter of the next block's
transactions are verified by then. `TestStateLeavesTheLineToANextBlockThatIsComing` shows it.
