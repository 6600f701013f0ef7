# A call of over 1,024 keys was refused only after 32 s

**Found by** a tester, which is a model, on real processes. With a usual timeout the refusal was `unavailable`, not `too_large`.

**Cause.** Since [the fix for far slots](far-slot-called-too-large.md), such a call first had 1,024 keys proved.

**Fix.** A call that lacks 48 keys is run once more, and the words that come from unproved keys are followed through the stack and memory. Until one decides a jump, a key, a price or another call's input, the true run reads the same keys.
If it has passed the limit by then, it is refused with none of them fetched. Estimates use the same tracking, in place of their own.

**Not built.** To compare runs on two guesses is shorter, but would wrongly refuse a search for one particular value.

**Tests.** `TestACallThatIsSureToPassTheLimitIsRefusedAtOnce` failed before. `TestUntilAGuessShowsARunTakesTheTrueStatesSteps` checks the tracking on 3,000 random worlds.

**Cost.** A wide call has one more traced run each time that its proved keys double.

**Left.** A call that tests each value, as Solidity's checked addition does, or gets it from an inner call, may stop at any of them. Its keys must be fetched to know, so that refusal can still take the whole timeout.
