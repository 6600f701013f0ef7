# Files that were copied over a running peer's were not served

**Found by** a tester, which is a model. The peer refused nearly everything until a restart. That run was not traced, so the cause is the one that a test of the store showed.

**Cause.** A copy cuts a file to nothing and writes it again. A read in between unlists its item, or a contract that most bundles use.
The file then has its old size, so the check of the folder saw no change. Only the next scrub, up to a day later, looked at those bytes again.

**Fix.** The next tidying, within 10 s, searches each table once in which damage was found. A slower copy shows in the file's size.

**Test.** `TestFilesThatAreCopiedOverARunningStoreAreListedAgain`.

**Cost.** Damaged bytes are read once more.
