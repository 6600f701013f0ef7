# One tracer's timeout ended a whole range

**Found by** a tester (a model), as a lead, and then shown on real processes.

**How it showed.** With a `timeout` in `--tracer-config`, blocks 1..20 ended after one line with "execution timeout", which named no block. `--resume` would meet the same block again.

**Cause.** Any error but a refusal was taken for one that the later targets would get too.

**Fix.** That target is named and gets no line, and the others go on. The exit code is still 1.

**Cost.** A timeout that is too short for every target no longer ends the run at the first.

**Test.** `TestATracersTimeoutEndsNoList`.
