# The manual keeps what a user or a second implementation needs

**The problem.** The manual had 81,700 words by `wc -w`, and the changelog 13,500. Each fix had added a sentence to some page, so the pages for users described rare branches of the code, and the protocol's pages its constants.
Those copies go stale unseen. `transport.md` gave an untimed round trip as 300 ms, where the code has 250, and `witness.md` still said that no hash can be proved absent.

**The options.**

| option | outcome |
| --- | --- |
| shorten the sentences | not taken: they were already too terse for a stranger |
| drop whole pages | not taken: each has a reader, and tests run some of them |
| **drop the topics that have another home** | the 30 pages that were not being redesigned went from 53,900 words to 36,600, with three new walk-throughs |

| topic | its home |
| --- | --- |
| tables of flags | `--help` |
| each way in which an input can be wrong | the error that names it |
| windows, paces, timers and the gateway's scheduling | the constants in the code |
| the store's inner formats | `internal/storage/store/formats.go` |
| the lab's workloads, and the fields of its report | their packages' comments |
| measurements that no user decides by; the comparison with the RFCs | the journal's entry on that design |
| bugs that past releases fixed | `journal/bugs` |

The changelog's past releases went from 11,500 words to 1,800. It keeps the upgrade steps that no later release has made needless, and the formats.

**What gave least.** The specifications of formats hardly shrank: `witness.md`, `larchain.md` and `evidence.md` lost under 2%, and `index.md` 14%. A second client needs all of that.
