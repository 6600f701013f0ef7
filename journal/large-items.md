# One large item in memory at a time

**Decision.** A peer's audits and repair pulls take turns over items of more than 2 MiB, and make way for a write or a rescue. An audit unpacks code as it arrives.
[Rescues now take turns too](bugs/peer-passes-its-memory.md), unless a source is slow.

## The problem

    sudo blackbox largest -tracewell PROGRAM

That stores three blocks that each call 12 MB of code, and kills all holders of one but the last. Writes of such items already went one at a time. Heap profiles at each peer's peak showed the others:

| | live, MB |
| --- | --- |
| one write | 17 to 20 |
| one audit: a frame of 14 MB, and the same code unpacked | 23 to 32 |
| repair's pulls, up to three at once | 37 to 41 |

## Runs

They are on two seeds, and two or three cores of a busy machine. Peers' keys are random, so runs differ much. The limit for the rescue is about 45 s.

| | peers over 60 MB | the worst, MB | slowest rescue, s |
| --- | --- | --- | --- |
| `b59d59a`, before | 2, 7, 1 | 75, 94, 63 | 37, 57, 47 |
| audits and ordinary pulls take turns; a rescue goes ahead beside them | 2 | 67 | 52 |
| **and they make way for it** | 0, 2, 5, 6, 2, 5 | under 60, 63, 71, 69, 67, 69 | 49, 47, 49, 62, 43, 47 |
| much later, with a profiler built in | 4 | 61 | 31 |
| and rescues take turns, with no profiler | 0, 0 | 59, under 60 | 30, 26 |
| the same, beside another drill on the same three cores | 1 | 60.4 | 104 |

So making way bounded the worst case, and the drill still failed five times in six. The profiles then had only pulls, with 22 to 27 MB of code: presumably two heavy blocks that are scarce together.
The runs with and without the profiler differ by about what that takes, so they do not show what the turns gain.

| option | why not |
| --- | --- |
| a rescue waits 20 s for its turn | tried once, on a build whose survivors shared their lines badly: 9 peers passed 60 MB all the same, and the rescue failed |
| rescues go strictly one at a time | a source may take hours at the least speed that a last copy is allowed, so one liar would hold up the others. It needs a rule for taking the turn from a slow source |
| a write waits for the turn | the source of a repair could then hold up new blocks |
| an audit passes over large items | a liar would call large whatever it lacks |
| replay with only the code of one transaction unpacked | one transaction may load all 12 MB |
