# A client's saved code could fail to load

**Found by** fuzzing, which a model ran.

**Cause.** A file that named one blob twice summed its counts past what a file may hold, so the next one was refused.

**Fix.** The count is capped when it is saved.

**Test.** An input of `FuzzSavedState`, which failed without the fix.

**Cost.** None.
