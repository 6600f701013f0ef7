# One late answer put off the refusal of an unknown hash by 4 s

**Found by** repeating an earlier test of unknown hashes: 2 runs of 127 had a search of over 5 s, against a limit of 4.

**Cause.** Before it gives up, a search waits for silent peers four times as long as its slowest answer took. In each slow search, one answer had taken 1.1 to 1.5 s, on a path of 0.2 s that loses packets.

**Fix.** It waits four times the second slowest answer, or twice the slowest. The denials that a refusal takes are unchanged.

| | searches | 2 s or more | 4 s or more | slowest, s |
| --- | --- | --- | --- | --- |
| before | 12,480 | 1,263 | 7 | 6.0 |
| after | 13,440 | 132 | 0 | under 3.5 |

**Cost.** A lone holder that is slower still than the slowest other peer gets less time.

**Test.** `TestOneLateAnswerDoesNotPutOffARefusalFourfold`, in which 2 seeds of 20 took 5 s. The table is from before a search for a hash lingered for silent holders, which it still does.
