# Honest holders were banned for code that the client put in

- **Found by:** a tester (a model), on the released program.
- **How it showed:** a transaction read small contracts whose hashes share 4 bytes with large ones. The second trace of it banned every holder.
- **Cause:** the client put its cached large blobs in the places that the holder named, found the part too large, and took that for a lie.
- **Fix:** the limit that convicts counts only what was sent. A part that is too large with the client's own blobs is asked for again with none named, as after any collision.
- **Tests:** `TestPartThatTheClientsOwnBlobsMakeTooLargeIsNoLie`.
- **Cost:** a liar can make a fetch start again once, without its cache of code, and is not banned for that reply.

## That cost was a bug
A tester (a model) followed junk with 20,000 references to the client's code, and 700 such parts earned no ban. Parts that are set aside for a collision are now kept,
and compared with the true ones when those have come: other data, or a reference whose short hash is not the true blob's, is a lie. `TestJunkBehindTheClientsOwnBlobsIsALie` shows it.
The one fresh start remains, and a fetch that ends before the true part comes convicts nobody.
