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

**Figures and reasons from `reading.md`, `routing.md` and `writing.md`.** Those pages keep the messages and invariants. They no longer give these, which follow from the constants:

- Checks of a shunned address wait 10 s after its fourth lie, and four times as long after each further one. That leaves a liar about a dozen lies in the first day, and then one a day.
- A pusher needs at most one better pusher in its table, so a lying carrier draws about two copies, and not one from each holder.
- At one trace in 20 s, meeting pushers keeps up to 50 more flows open in a router that forgets them after 30 s, or 290 after 180 s.
- A mirror's round trip counts a third more, since any peer can choose to be listed as one.
- Silence counts only once a later call has been answered, as in TCP's RACK. Canaries come from the other half of the key space, which neither a crowd nor one busy site controls.
- With a fifth of the dialers lying, a hidden peer passes once in 60 times, and an open one fails once in 60,000.
- A new host must stand for 0, 1, 5, 21, 85 or 341 minutes before a peer changes its key, since lying relays could name false addresses.
- A backfill waits for a slow peer because scattered gaps in a shard cost repair more than a whole missing shard does. It earns 1 byte for stand-ins with each 8 that are signed for, since they only add load when most peers are slow.
