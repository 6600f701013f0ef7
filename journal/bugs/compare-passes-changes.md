# `--compare` called changed traces equal

Found by a tester (a model). A key with the value `null`, added to the opcodes or slots of an `erc7562Tracer` or `unigramTracer` trace, passed
as equal, though such maps are read by their keys. So did a hex string in place of a number.

**Cause.** The rule for identical traces could not tell `null` from no member, and the reader of integers took strings too.

**Fix.** No tracer writes `null`, so one is a difference. An integer is a JSON number.

**Test.** `TestNothingPassesThatAReaderWouldReadDifferently`.

**Cost.** A provider that writes a nonce or a step's gas in hex is said to differ, as the manual always had it.
