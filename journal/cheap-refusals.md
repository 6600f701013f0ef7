# Refusals below net/http

**Decision.** A connection whose request has been turned away gets its next refusals from `gateway.repeater`, which `net/http` never sees. It parses no HTTP: the next head must equal the last, byte for byte.

## The problem

At ten times its capacity a gateway refuses nine requests for each that it answers. To keep 90% of its goodput, a refusal may cost 1.1% of a trace, or about 25 µs. It cost 56.

| of the core, at ten times capacity | before | after |
| --- | --- | --- |
| refusals | about 22% | about 9% |
| of which `read`, `write` and `getsockopt` | 5.5 | 5 |
| reading the ID | 2 | 1.9 |
| `net/http`, the checks of host and origin, and encoding the error | 14 | under 2 |
| **goodput**, by `gatewaycpu -loads 10`, on a busy machine | 83, 70% | 94% |

The first two rows count the answered requests' share too, roughly. [A later entry](beside-the-sixth-release.md#earlier-beside-the-fifth-release) has the runs in turns.

## Options

| option | |
| --- | --- |
| encode the error once, and trim the handlers | not built: by the profile it leaves 16%, so 84% |
| hijack the connection, and loop on `http.ReadRequest` | not built: it keeps the parser's cost, and needs a second server to hand the connection back to |
| a parser of our own | two readers of one stream can disagree on where a request ends |
| **repeat for the same head** | the body's length, the host and the origin are then those that `net/http` and the guard have passed |

The repeater must know that a read begins a request. So it keeps what `net/http` has read and not answered. A body over 4 KB, a chunked one or a bare line feed turns it off for that connection. A fuzz test compares the two readers.

## What it does not cover

A caller whose requests differ in length from one to the next, whose head and body arrive in separate reads, or that opens a connection for each, still pays the old price. So `late-refusals` stays open for those.
While newcomers wait for a connection, `net/http` answers too, since it must close some.

In turns with the fifth release it kept 88, 88 and 79%, so **the 90% is still missed**. A quicker reading of the ID would gain about 1.5 points, and was not built.
