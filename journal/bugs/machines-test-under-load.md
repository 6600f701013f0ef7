# TestMachines refused stored transactions under load

**Found by** the project's own CI, which then ran it first, on an idle machine.

**How it showed.** Pinned to one core, it passed alone, as one of two copies, and beside four busy loops. As one of three copies, or beside eight loops, a third to nearly all of its requests were refused.

**Cause.** Its traffic needs about half a core. With less, the refusals are true ones: requests were sent up to 2 s late, and one block took 3.6 s to verify. `go test ./...` runs a package for each core,
and each on every core, so the test's share shrinks as the machine grows.

**Fix.** The README's command runs four packages at a time, and CI runs just that command, with this test among the rest. The test is unchanged.

**What it showed of the product.** Starved clients ask 16 to 33 peers and draw 200 KB, where 8 and 60 would do, and a few refusals said `invalid_proof`. Those are the known faults of overload and of one liar among the silent.

**Wrong guess.** That the lab's `nice` starved the peers. Without it the test failed as often, on that one core.

## Again, on many saturated cores

There the guess was right. In failing runs the clients were mostly under 40 ms late, while "1 of the 16 peers asked" answered in 3 s. The peers ran at `nice` 10, which gives a ninth of the weight of
each thread of the other packages' simulations. It is no regression: on two shared cores `ba63e99` failed 6 runs of about 13, and this program 3 of about 13.

**Fix.** Only the command `lab machine`, which has its machine to itself, lowers the peers' priority. The test is unchanged. Side by side on 12 cores, with 24 busy loops and a load average of about 200,
it failed 14 runs of 17 with `nice` and 3 of 17 without. So it can still fail on a machine that is that far overloaded. Those three runs were not traced.
