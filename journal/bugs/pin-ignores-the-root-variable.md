# `pin` ignored `TRACEWELL_ROOT`

**Found by** a tester, which is a model. With the variable set, as the operator's page has it, `pin` exited with "missing flags".

**Cause.** Its flag alone did not name the variable. **Fix.** It does, at no cost. **Test.** `cmd/tracewell/testdata/bridge/pin.txt`.
