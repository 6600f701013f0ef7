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

So the bound of 5 s is not held yet. `TestStateIsReadWithinFiveSecondsOfOneHolderServing` asks for it, and is expected to fail.
Each question is a search of its own, which must find the one live holder again, and the first may already take a lap of 3.5 s.
To ask all holders each question would hide that, but makes each of them replay a block, just when they may be overloaded.
