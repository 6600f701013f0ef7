# The program's own pages

Linking go-ethereum took the program from 36 to 49 MB, and a peer's resident pages of it from 21 to 26 MB. Peers then peaked at 56 to 59 MB in a check whose limit is 60, and once at 67 on starved cores.

| option | result |
| --- | --- |
| a lower target for the collector | no gain |
| a second program for peers, or for Ethereum's | not tried: one program is the interface |
| **give the pages back once the packages' initializers have run** | chosen |

In two devnets of 8 peers and 150 blocks, side by side, four peers peaked at 51.4 to 52.2 MB without it, and at 44.5 to 46.8 with it. The program's pages fell from 25 to 20 MB.
Those are shared page cache, so the machine gains less than the figure does: the kernel could always drop them. The manual's figures for peers' memory were taken before this.

It has no test of its own. A test's small program takes its pages back at once, and the count was flaky. The outside checks' limit on a peer's memory covers it.
