# Verdicts that misled

**Decision.** A comparison declares the shape of each tracer's JSON, and names what it passes over. A timeout is found before any output. Attesters' keys are random, one to a file.

## `verify --compare`

It said "equal" for a trace with `"Value":"0x1"` beside the true `value`, which Go's decoder reads as the value. The cause was wider than that name: the comparison decoded into maps, looked up the names that
it knew, ignored the rest, and guessed each value's type from its spelling. Of 27 claims written to probe that, b6ef0fa passed 26:

| kind | example | who reads it differently |
| --- | --- | --- |
| a name twice | `"value":"0x1","value":"0x7"` | readers that keep the first |
| a name in another form | `Error`, `gaſ`, `gas_used`, `value\u0000x`, `__proto__` | Go's two decoders, C parsers, `Object.assign` |
| another type or base | `"failed":"false"`, `"error":"0x"`, `"value":"a"` | anything that tests for truth, or parses decimal |
| zero for nothing | `"balance":"0x0"` in `post` | all: it says that the account was emptied |
| two shapes at once | true `structLogs` beside a false `value` | whoever expects a call tree |
| the envelope | `Result` or `error` beside `result` | most clients |

| option | why not |
| --- | --- |
| compare bytes | honest providers differ in order, case and omitted fields |
| refuse every field that is not ours | providers add `refund`, `time` and others. They are listed as not compared instead |
| refuse only duplicates | only 3 of the 27 have one |

The root file had the same fault, `"Attesters":[]` beside `attesters`, and is now checked by the same function.

## A tracer's timeout

It cut the steps and reported success. Failing in mid-stream is no better: after its first MiB a response can only be broken off, and steps reach that in 2 ms. So a trace with a timeout is first
made against the clock, and thrown away if it is over 256 KiB; a long one is then made again for the reader. That doubles the CPU of long traces that ask for a timeout, and a slow reader no longer counts against it.
geth puts a block's timeout in one transaction's entry of a successful result. Here it fails the request, since a script that checks only the exit code would miss it.

## Attesters' keys

Each key has its own file, in the form that OpenSSL writes, so a later change can give each to a process on another machine without a new format. The chain's journal goes to version 2 once it has keys:
b6ef0fa then refuses the folder, where it would have signed with the seed's keys and overwritten the root file.

Moving to new keys makes peers start with empty folders. A root file that kept the old network's name would have saved the refill, but all that those folders hold was accepted under keys that anyone had.
The move was run on real processes, from a network of b6ef0fa's: the same transaction gave the same trace before and after.
