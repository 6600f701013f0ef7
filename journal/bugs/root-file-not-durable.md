# root.json was empty after a power loss

**Found by** a tester, which is a model, on ext4.

**How it showed.** Power was cut 8 s after the node was ready. The file had 0 bytes, and the next start pinned another checkpoint.

**Cause.** `os.WriteFile`, with no fsync or rename; and any error of reading the old file counted as "no file".

**Fix.** `disk.Publish` writes a new file, syncs it, renames it and syncs the folder. The ledger's index had the same mistake. A root file that cannot be read stops the start.

A second tester found that this replaced a device with a file. Those and pipes are written as they are.

**Tests.** `TestARootFileIsReplacedInOneStep`, and the case "it is empty" of `TestANodeReplacesNoOtherNetworksRootFile`. Only the tester's script cuts the power.

**Cost.** The file's folder must be writable when the file changes. An empty file, as from `mktemp`, is refused.
