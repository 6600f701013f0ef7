# A small file of evidence could take 470 times its size

**Found by** a reviewer, which is a model. No release had the higher limit.

**How it showed.** A file of 120 kB, with a true proof and 120,000 empty blobs, allocated 57 MB before it was refused, on either chain. Under the release's limit of 16,384 blobs, that was 6.5 MB.

**Cause.** The limit was raised for Ethereum, where a transaction can load more contracts. An empty blob takes one byte of a file and about 100 of memory, and the list grew by copying.

**Fix.** An Ethereum part names each blob in its data, so past the old limit a part needs 32 bytes of data for each. The list is made once. A file's blobs now cost under 3 MB and four times its size.
Peers' replies have a limit of their own, which had not changed.

**Test.** `TestAFileOfEmptyBlobsCostsLittleMemory`.
