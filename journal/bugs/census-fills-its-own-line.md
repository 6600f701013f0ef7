# On a congested line, `status` missed peers or blamed them

**Found by** a tester, which was a model: a check once passed with 72 of 80 peers. Only a simulation repeated it, and worse. Of 80 sound peers, a census found 31 behind 64 kbit/s with a queue of 3 s,
and called 31 failing behind 600 kbit/s with one of 50 ms. Both called shards scarce.

**Causes.** It greets up to 256 peers at once, and took one whose answer was lost among the others for dead. And it knew a full line only by the delay of its pings, which a short queue does not delay.

**Fix.** If answers were still coming after 1.5 s, it greets the silent again, 8 at a time, until none of 8 answers. A line also lacks room while over four questions make it carry over half of the best speed that it has shown.
In 30 runs, the first case then found 79 or 80 peers, and the second blamed none.

**What failed.** With no least number of questions, the speed of one slow holder passed for the line's, and the census could not tell.

**Cost.** A census that is slow to find its peers waits once more for the dead, 4.5 s.

**Test.** `TestACensusOnACongestedLineIsWholeOrSaysThatItCannotTell`, in `internal/replica/census`.
