# Evidence of two calls showed the same question

- **Found by:** a tester (a model), with two inputs that differed in their last word.
- **Cause:** `verify --json` cut the question at 1,000 characters. The readable output also shortened arguments, and left out a creation's code.
- **Fix:** nothing of a call's question is shortened.
- **Test:** `cmd/tracewell/testdata/trace/state.txt`. **Cost:** longer lines.
