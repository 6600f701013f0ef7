# Two runs tore one output file

- **Found by:** a tester (a model), on the released program. The tester also saw the two smaller faults, by reading.
- **How it showed:** a second `--resume` cut the line that the first was writing, both appended, and both exited with 0. Also, `--resume` kept another chain's lines, and `--evidence` emptied the earlier file before it wrote.
- **Cause:** no lock; lines that did not say which chain they are of; `os.WriteFile`.
- **Fix:** the file is locked while a run has it. Each line has its `blockHash`, and resuming proves the newest one. Evidence is written beside the file and renamed. A lock library was no use: on Windows it would lock the first byte against the run's own handle.
- **Tests:** `TestFileHasOneWriter`, `TestFileOfAnotherChainIsNotResumed`, `TestLinesWithoutABlockHashAreKept`, and the script `evidence_kept`. The Windows lock is compiled, not run.
- **Cost:** 81 bytes a line, and one header fetched on resuming. Lines without a hash cannot be checked, and are kept.
