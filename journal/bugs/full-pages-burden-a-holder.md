# Full pages make a short question dear for its holder

**Found by** [the index's design notes](../index-format.md#limits). **It is open.** [What full rows cost their readers](full-rows-hide-an-account.md) is another bug.

**How it shows.** Whoever logs some 80,000 topics in each of 64 blocks fills their pages. One question for a column's rows then has its holder read and hash 46 MB for an answer of 1.5 MB.
That took 50 ms from memory, where a replay may take 130, and it [waits in the same queue](rows-fill-a-peer.md). That alone costs only a slow disk's time.

**It can get calls refused,** as a tester (a model) showed on real processes. Where every row of a table overflows, each key asks for a hint from its 64 pages, and the holder reads them whole for each key.
After 64 blocks of 100,000 topics, a call that read 400 slots of an untouched contract was refused on three cores, and took 1.1 s without those blocks. After 256 such blocks, so was one of 50 slots.
A hint needs only one row of each page, but a holder's store gives out an item's head only whole. That was not changed.

**Cause.** A row's proof needs the hashes of its page's other 31 rows, and a page stores none.

**Tried.** A holder that stops after eight pages calls the rest unknown. Readers cannot tell that from lost pages, and ask for each one's children: an ordinary read took four round trips in place of two, and `TestAReadTakesTwoRoundTripsAndNoBundle` failed.
A limit in bytes would spare ordinary reads, but would turn each full page past it into up to 64 more calls. The cure is a page that stores its rows' hashes, which is a new format.

**Test.** `TestAnAnswerReadsLittleMoreThanItsRows`, under the tag `open`.
