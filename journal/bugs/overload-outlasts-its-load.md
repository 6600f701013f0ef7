# An overload wasted the lines, and outlasted its load by 7 s

**Found by** [timing the rota](../cost-of-the-rota.md). At 11 times capacity, peers answered 162 to 200 traces a second, against a peak of about 250.

**Causes.** A small model, with 24 peers and a count of every call and byte, showed three. The fourth release has them all.

1. A client with over four fetches was taken for the cause of the load, and not rationed, if any one of them had got parts. In an overload every client has over four.
2. Locators pass the queue at a full uplink, and each paid off two of the debt. Peers sent 1,023 locators a second for 126 traces.
3. Fetches that waited for a turn were refused only with a search that failed. Four seconds' worth were still waiting when the load ended.

**Fix.** A client counts as the cause only while five peers send to it, or a fifth of a small network. A locator pays off one. A waiting fetch is refused once a later canary has met a queue,
and a search gives up only on a canary's word of the last second, which was two.

| in the model; each row adds to the last | traces a second | back to normal, s |
| --- | --- | --- |
| `1290f329`, one run | 100 | 7 |
| before the fix, two | 103, 104 | 7, 8 |
| the first cause mended, one | 109 | 3 |
| the second, four | 116 to 124 | 2 to 4 |
| the fresher word, three | 123 to 130 | 4 |
| the third, three | 117 to 126 | 2 to 3 |

**Wrong guesses.** Turning off the rota, the later start of refusals, or the moving of parts from silent readers each changed nothing. The model shows no gap between the release and the code after it, and the lab's gap of 20 to 65 traces a second was not traced to a commit.
These gained nothing either: giving up only after two holders were busy, or only at a longer queue; ignoring one calm canary; ending every search after 2 s.

**Test.** `TestTenfoldLoadKeepsLinesUsefulAndLeavesLittleBehind`, in `internal/overlay/fetch`. Without the fix, about 410 traces are answered over 3 s after the load, and with it 13 to 37.

**Cost.** Goodput at three times capacity was 2 to 6% lower on three seeds. A busy client that few peers serve is rationed like any other.

**Left.** Two runs of four in the lab took 4 s to recover, where 3 are required. The curve with the processor as the limit was not run again.
