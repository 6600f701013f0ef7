# The first version

Commit `091bbb6`, "Release the first version". Later versions are measured against it.

It is not the plain design that was planned for a first version (iterative Kademlia, QUIC, a simple race). The floor
measurements made before the project showed that lookups, handshakes and slow start are nearly all of the wait, so the
first version already has wide tables, its own transport and work stealing, and an early form of repair. The plain
designs were built afterwards, as rivals: see [routing.md](routing.md), [transport.md](transport.md) and
[racing.md](racing.md). So the gain from the first version to later ones is small, and those pages show where the speed comes from.

## Figures

    tracewell lab generate --out w --peers 100 --blocks 1000 --clients 1000 --rate 100 --duration 40s --dishonest 0 --churn 0
    tracewell lab run w --out o      # settle_s set to 1

Real processes on `wan`, seed 1, one run, on a 32-core AMD EPYC machine that other jobs kept at a load of about 80.

| measure | value |
| --- | --- |
| requests; answers checked; wrong; stored but refused | 4,050; 4,028; 0; 0 |
| warm p50 / p99 / p99.9 | 222 / 524 / 710 ms |
| first request p50 / p99 | 318 / 685 ms |
| median request: locator, holders, first byte, transfer | 58, 56, 56, 41 ms; 125 KB |
| load of 1,000 blocks | 32 s |
| peak resident memory of a peer | 60 MB |

CPU for one verified mid-block `callTracer` trace (`cd oracle && go run ./race`, one core, two runs): 1.89 to 1.98 ms, or
2.19 to 2.33 ms when all code must be decompressed too. geth took 2.00 to 2.21 ms from state in maps.

## What went wrong on the way

The first end-to-end runs hung. A bridge with a backlog interleaved its replies, each caller reported only its own share as
the link's speed, and the estimate spiralled to its floor. [pacing.md](pacing.md) has that story.
