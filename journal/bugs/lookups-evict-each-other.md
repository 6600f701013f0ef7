# In a browser, slow lookups took each other's connections

**Found by** a tester, which is a model, trying [the fix that shares out connections](honest-gateway-heard-too-late.md) in Chromium. Of 12 receipts that took 2.8 s each, 2 were refused.

**Cause.** A lookup stalled a second after it was sent, and lost its connection to one that had only waited.

**Fix.** It stalls a second after it was asked for. Letting no lookup take a connection was weighed, but unknown hashes would then get a stored one refused.

**Test.** `batches/browser_slow_lookups.py`.

**Cost.** None was measured. A burst can still lose a second on two connections.
