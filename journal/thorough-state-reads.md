# A state read is hasty first, and then thorough

"Unknown" in a hint stood for three things: a full row, a denial and a lost page. A fourth, a holder's silence, ended a search after a second, and so passed for loss too.

A mask of full tables in the hint would have split the network by version, and liars could set it. Asking every holder at once would cost each read at the newest blocks, where the index often lags, eight calls in place of three.
So the first try is as it was. Only a read that would have been refused pays for more:

- It asks until no holder is left. To a search, a holder that has lacked pages now counts as "not here". Putting it last is not enough, since a hedge reaches it before a slow honest one answers.
- It proves one row of a column to tell full from lost. All 64 would be 26 KB.
- It repeats until its deadline while a likely holder has been silent.

"The network is overloaded" also passed for a lost page, and so drew up to 32 more questions. That question now waits a second, and is asked again.

**Cost.** On a network with no index, a key that nobody can prove takes twice the questions. If a likely holder is dead too, its refusal comes at the deadline. So does a refusal of state in an overload.

## The rule's test

`TestStateIsReadOnceOneHolderServes` puts eight holders through spells in which they are dead, reset calls, are busy, have nothing or deny their pages. Then one serves, and the others stay as they are.
Clients are new or lasting, ask 1 or 12 keys, and some share a line of 2 Mbit/s. Searches draw random numbers of their own, so a seed fixes only the faults.

| 400 seeds | refused | ended over 5 s after the holder served | the latest |
| --- | --- | --- | --- |
| at first, two runs | 0 | at least 10; 9 | 8.0 s; 5.9 s |
| with one pass over the deniers for hints and rows together, and a hasty read that gives up before it asks 256 children | 0 | 3 | 5.5 s |
| after other changes to searches, of 600 | 0 | 10 | 6.4 s |
| of 600, with the survivor asked first | 0 | 1 | 5.8 s |
| and with stuck searches told of it | 0 | 2, and no other over 4.3 s | 5.3 s |
| as built | 0 | 2 | 6.0 s |

Each question is a search of its own, which had to find the one live holder again. Now a holder that answers after over three calls and half a second is a *survivor*: for 3 s, new questions go to it first, and each of its answers sends two stuck searches to it.
Without that half second, mere hedges made survivors, and a call of 400 slots took a tenth longer, in six noisy runs.
To ask all holders each question, or to wake every search at each answer, would add the most work just when peers are overloaded.

The bound of 5 s is still not held. In the one late seed that was traced, deniers had sent twelve reads down to single blocks before the holder served.
A later run missed 3 seeds of 600, by up to 1.1 s. Each had twelve reads on the slow line. In the two that were traced, a round trip took 0.25 s or more, and a denier beside the holder still answered first, so that a question took up to three tries. No single wait was to blame, and nothing was changed.
`TestStateIsReadWithinFiveSecondsOfOneHolderServing` asks for it, and is expected to fail.
