# "Try again" in `tracewell.html` did not try again

- **Found by:** a tester (a model). Older evidence stayed refused after the gateway that had its link was back.
- **Cause:** the page kept the rejected promise of its provider.
- **Fix:** the next call makes the provider again, from the same files.
- **Tests:** "the page tries again after its verifier could not start" in `test/clients`, and `MODE=retry browser_faults.py`.
