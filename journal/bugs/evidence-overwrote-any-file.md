# `--evidence` overwrote any file

**Found by** a tester (a model): `history --evidence root.json` replaced the root file, and exited with 0. So did `trace` and `state`, and, by reading, `larchain index --out`.

**Cause.** They wrote with `disk.Publish`, which replaces its path.

**Fix.** Evidence replaces only an empty file, as `mktemp` leaves, or evidence of the same hash, question or filter, so that a command can be run again. An index replaces only an index.

**Rejected.** Replacing nothing, as `--out` does, would break every script that is run twice.

**Cost.** A script that reuses one name for different evidence must remove the file first. The name is checked only once the evidence has been fetched.

**Test.** `cmd/tracewell/testdata/trace/evidence_kept.txt`.
