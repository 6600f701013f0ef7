# Bounding the time of geth's tracers

**The problem.** `callTracer` of a transaction of 104,000 gas held a core for 40 s, past every timeout. Each of geth's frames has its own `MarshalJSON`, and Go's encoder checks all that such a method returns.
So a byte is gone through once for each call that it is in: 20 MB at depth 250 is 5 GB, at about 125 MB a second. That happens in `GetResult`, which has no hook, and cannot be stopped. `erc7562Tracer` does the same.

| option | result |
| --- | --- |
| count depth times size as the run goes, and refuse past 256 MiB | Built. The refusal came in under 0.1 s. But it refused traces that used to be answered, such as `erc7562Tracer` of a recursion of 1 Mgas in the project's own tests, and what it let through could still hold a core for 2 s. Kept as `experiments/tracer-depth-cap.patch` |
| call `GetResult` in a goroutine, and leave it at the deadline | Not built. The caller gets a refusal, and the core stays busy |
| one of geth's tracers for each band of depth, and splice their JSON | Not built. Undone logs, preimages and the opcode before a return all cross the bands, and a band is still gone through once for each of its levels |
| **make the two trees here, from types with no `MarshalJSON`** | Chosen. The 20 MB come in 1.0 s. One pass, no new limit, and nothing is refused that was answered |

**What it costs.** No time: in three turns, a small block's `callTracer` took 0.89 to 0.97 ms, and 0.94 to 1.00 before; its `erc7562Tracer` 1.06 to 1.18, and 1.25 to 1.39 before.
But two tracers are no longer geth's code, so a new geth can change them unseen by the compiler. Tests hold them against geth's: every fork, the cases in geth's module,
and 4,800 traces of programs with missing and overflowing operands (`TestTreesEqualGethsOnOddPrograms`). Where geth's `erc7562Tracer` panics there is nothing to equal, and the trace is refused.

**What is left without ticks** is one pass over a result, whose size is bounded, and `flatCallTracer`'s copy of each call for each level. Both are counted as the run goes.
A server does not begin them if they would end past the request's deadline (`Task.Afford`). That is an estimate, since the encoder gives no exact answer: a unit of work for each byte, at the pace that the server has measured.
