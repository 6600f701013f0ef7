# Honest holders were banned for code that the client put in

- **Found by:** a tester (a model), on the released program.
- **How it showed:** a transaction read small contracts whose hashes share 4 bytes with large ones. The second trace of it banned every holder.
- **Cause:** the client put its cached large blobs in the places that the holder named, found the part too large, and took that for a lie.
- **Fix:** the limit that convicts counts only what was sent. A part that is too large with the client's own blobs is asked for again with none named, as after any collision.
- **Tests:** `TestPartThatTheClientsOwnBlobsMakeTooLargeIsNoLie`.
- **Cost:** a liar can make a fetch start again once, without its cache of code, and is not banned for that reply.
