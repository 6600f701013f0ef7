# A peer that had lost its port kept calling the hosts that it needed as strangers

**Found by** repeats: `TestAPeerThatLosesItsPortIsFoundOutAndComesBack` failed 1 run of 413, with a filter by address among 60 peers. [An earlier fix](strangers-wasted-after-a-port-closes.md) had made it rarer.

**How it showed.** The peer found out after about 2.5, 5 or 8 minutes, and seldom not in 10. The steps are the three minutes of the home sweep.

**Cause.** The proof takes 15 missed strangers, on disjoint hosts and cells. A log of each round showed only 9 to 12 strangers at any time, and mostly the same ones. Three kinds of call kept the others from becoming one.

- The sweep pinged each host after 180 s, when it had been a stranger for 50.
- Copies of the table went to a random host every 5 s.
- The check itself went on asking strangers whose cell had missed already. Such a miss proves nothing, but kept the rounds eight relays wide. Those relays were the very hosts that had no part in the proof yet. One run had 141 misses for 16 that counted.

**Fix.** From its second independent miss until a stranger gets through, and for 260 s at most, a peer neither sweeps nor copies. After 16 misses it asks only strangers that would add to the proof. The proof is the same.

**Measure.** A failure in 400 is too rare to compare designs by. So I switched the verdict off, and counted the independent misses that a peer had 6 and 10 minutes after the port closed. It needs 15.

| | runs | after 6 minutes | after 10 | deviations above 14.5 |
| --- | --- | --- | --- | --- |
| before | 29 | 18.1 ± 1.9 | 19.7 ± 1.9 | 2.7, which predicts 1 failure in 300 |
| all but the pause in copying | 21 | 18.5 ± 2.1 | 20.4 ± 1.5 | 3.9 |
| all but the pause in sweeping | 30 | 20.4 ± 1.9 | 21.7 ± 1.5 | 4.8 |
| all but the choice of strangers | 29 | 19.7 ± 1.2 | 20.6 ± 1.3 | 4.7 |
| **all three** | 21 | 21.4 ± 1.6 | 22.4 ± 1.1 | 7.2 |
| and no timing of landmarks, and 260 s from each new miss | 21 | 21.5 ± 1.4 | 23.3 ± 1.4 | 6.3, so not kept |

**Wrong guess.** I first blamed the sweep alone. With only that paused, 3 runs of 118 still took 8 minutes. With the choice of strangers too, 3 of 142 did, and one more failed.

With all three, and the later changes to how tables are kept, 208 runs of 208 passed. Half took under 152 s and the slowest 320 s, so none needed a third period.

**Tests.** That one, unchanged. `TestAPeerThatMissesStrangersPutsOffItsSweepButNotForEver`, and `TestAPeerWithEnoughMissesAsksOnlyStrangersThatAddToTheProof` in `internal/overlay/reach`.

**Cost.** Two liars can make a peer's table up to 260 s staler, if no honest stranger can dial it meanwhile. That takes a small network. It still pings its neighbours and partners, and newcomers still ping it.
