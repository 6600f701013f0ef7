# A peer's processor, past capacity

## The problem

Twelve peers on one core served about 400 traces a second. At 3 and 10 times that they kept 18% and 2% of it. Three hosts that read slowly could also fill a holder's memory for replies.

## What was changed

| seen | change | commit |
| --- | --- | --- |
| slow hosts filled the memory for replies, and fast ones the link | A read that is large, or finds no memory, stays on the disk and is read a train at a time. Hosts share what their class has left, and a newcomer displaces a stalled reply | `615f751` |
| with the processor as the limit, most of a request's wait was in the socket, where the queue did not see it | That wait counts, and new traces are shed before begun ones | `cfbf166` |
| a queue started a goroutine for each request, and a reply's key took several hashes | Two workers stay, and the key takes one hash | `cfbf166` |
| a refused fetch asked some 20 more peers over 10 s, which was most of the peers' work past capacity | A client that unrelated guides tell of overload asks one peer at a time, and then refuses early | `71fc6d3` |
| one loaded guide was asked again and again, so peers round a key could end a search | Only guides from the other half of the key space count | `5c85b35` |
| the measure's own clients were short of processor | They get all the other cores | `88c5c4b` |

With one change left out at a time, at `73c12a4`, one run each:

| | peak traces a second | share of that at the top step |
| --- | --- | --- |
| everything | 1,407 | 14% |
| clients do not back off | 824 | 0% |
| short asks are not shed first | 846 | 1% |
| the wait in the socket does not count | 758 | 14% |
| no reuse of buffers, and one worker | 2,114 | 19% |
| everything, and a fifth of the hosts die | 1,662 | 27% |

## Beside the first release

[overload-curve.md](overload-curve.md) has later figures.

    cd experiments && go run ./overload -limits cpu -step 4s -cpu-capacity 1200 -seed 7301
    go run ./overload -limits cpu -step 4s -cpu-capacity 400 -seed 7301 -program FIRST_RELEASE

`97d5068` and `b6ef0fa` in turns, on seeds 7301 to 7303, on an idle machine of 32 threads. Every answer was checked, and none was wrong.

| | today | the first release |
| --- | --- | --- |
| peak traces a second | 1,408, 1,587, 1,520 | 307, 296, 432 |
| share of that at three times the nominal capacity | 87, 93, 98%, at 2.2 to 2.5 times the peak | 58, 69, 44%, at 2.7 to 4 times |
| at ten times | **37, 53, 51%**, at 7.5 to 8.4 times the peak | 45, 80, 40%, at 9 to 13 times |
| p99 of the answered at ten times, s | 2.8, 2.2, 1.2 | 10 |
| back to normal after, s | 1 | 4 |

- The last step misses the must of 60%, and flatters: the lab sent its requests 260 to 630 ms late there. At a true ten times the peak, other runs kept 5 to 27%.
- The lab's 1,000 clients keep their keys, so peers seldom agree on one. A stranger costs 31 µs more for each call.
- Steps of 4 s are kind to the release, which answers for 10 s after each. With steps of 20 s it keeps about a tenth.
- On seed 7302, today's build answered only 907 of 1,190 a second in one step below its peak. That is not traced.
- With uplinks as the limit, simulated, goodput is 90% and 100% at 2.7 and 9 times the peak, or 91% and 96% if a fifth of the hosts die. It is back to normal after 5 s.
