# ethers gives a refused call the code of a revert

**Found by** a tester, which is a model. A program that catches `CALL_EXCEPTION` takes "cannot be proved" for "has reverted".

**Cause.** ethers' `getRpcError` gives that code to every JSON-RPC error of `eth_call`, whatever its code and text, and from any node. So no error can avoid it. Its source leaves a server these ways:

| the reply | ethers then gives | why not |
| --- | --- | --- |
| HTTP 503 | `SERVER_ERROR` | ethers sends batches by default, so one refusal would fail the answers beside it |
| no entry for the call | `BAD_DATA` | it breaks JSON-RPC, and the reason is lost |
| a result that is not hex | `INVALID_ARGUMENT` | other clients may take it for an answer |

None can be kept for ethers alone, which sends no `User-Agent` of its own.

**It is open,** and needs a change in ethers. A refusal has no revert `data`, and [the manual](../../docs/state.md#calls) says where its reason is. The script is `outside/ethers_takes_a_refusal_for_a_revert.py`.
