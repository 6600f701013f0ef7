# A short stall had traces refused after it was over

- **Found by:** `TestATraceEndsWithinFiveSecondsOfASpell`, in 3 of its first 1,200 worlds. The planner's test of the same rule has no transport, no line speed and no memory between searches.
- **How it showed:** every peer was busy for 1.8 s. A lasting client was told that the network is overloaded 1.3 s after that had ended.
- **Cause:** a client gives up only in an overload that has lasted 2 s. It counted that time up to the present, and not up to the last canary that had been busy. So its own wait made up the rest.
- **Fix:** the 2 s must lie between canaries' answers.
- **Test:** those three worlds, which failed 100 runs of 100.
- **Cost:** in a true overload, refusals begin one canary later.
