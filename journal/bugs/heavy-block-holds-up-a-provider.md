# One heavy block held up all of a provider's requests

**Found by** a developer, which is a model, while measuring the package.

**Cause.** WebAssembly has one thread, and Go leaves it only when every goroutine waits. During a replay no request, reply or timer came in, so refusals were late too.

**Fix.** Work pauses for 1 ms in every 50. That alone would let heavy replays share the thread evenly, and all end late. So the provider now has a gateway's budget, of one core and 1 GiB, and a replay ends with its request.

**Test.** `a heavy call holds up no other request`, in `test/clients/package.test.mjs`.

**Cost.** The pauses take 2% of a long replay, or 8% where timers last 4 ms, by arithmetic. A block that takes longer than `timeout` to replay is now refused in time, where it was answered late.

**Left.** Replays inside evidence of state pause too, but are outside the budget. An answer of 128 MiB still takes Node to 760 MB, since the caller holds it whole.

**Later.** A new tester (a model) still had 150 balances refused beside four estimates. By reading, the pause was a Go timer, which any reply that entered Go would fire, so only one came in each 50 ms. JavaScript's own timer now ends the pause.
On two busy cores, 19 balances of 450 were then refused, and all the estimates.
