# Missing pages and tiles held back no drop

**Found by** a checker, which is a model, by reading.

**How it showed.** With a file of pages or tiles away or damaged, a peer dropped the shard or retired on a proof of the rest. If that was the last copy, only a bridge could bring it back.

**Cause.** The manifest named only bundles.

**Fix.** Pages and tiles have positions in their shard too, and the manifest keeps runs of them. The rest was there: others show a missing item by its name, and `--abandon` lists it.
A folder of an earlier release gains the positions at its first start. What it had lost before that is not missed, as a tester has shown.

**Rejected.** A list of their ids is simpler, but a full peer has hundreds of thousands of pages, and the manifest is in memory and saved whole.

**Test.** `TestMissingPagesAndTilesHoldBackADrop`.

**Cost.** A few bytes for each file of pages or tiles. The first start reads their indexes.
