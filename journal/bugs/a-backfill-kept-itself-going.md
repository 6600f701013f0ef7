# A backfill kept itself going

**Found by** a model, which counted repair's jobs in the simulation with every peer waiting for its processor.

**How it showed.** For four minutes after the last write no peer copied anything, and some still counted as filling after eight. Deaths in that time raised false alarms of last copies, and places were filled only within the share.

**Cause.** A busy peer counts as filling while most of its partners' summaries say that they are. A summary says so only until a while after the last write. But the status, which tells partners to ask again,
went by the longer spell. So each peer kept its partners' old summaries, and those kept it filling, until something else called for polls.

**Fix.** The status goes by what the summary says.

**Cost.** A poll of each partner when its writes end, which came later before.

**Test.** `TestOnBusyCoresABackfillEnds`. It was not run on real processes by itself.
