# One gateway's junk stopped a provider beside an honest gateway

- **Found by:** two testers (models).
- **How it showed:** 33 MB of nested arrays, or true evidence with 16 MB of padding in its question, held the verifier's one thread until requests ran out of time.
- **Cause:** only a reply's length had a bound, and not the work of parsing it.
- **Fix:** a reply with over 1,000 brackets and commas is not parsed, and a padded one does not count as delivered. A file's question is compared byte for byte before it is parsed.
  A checkpoint's reply has 64 KiB at most. One gateway's replies of over 1 MiB are read one at a time.
- **Tests:** `TestALiarDecidesOnlyWhetherAProofArrives`; "a gateway's refusal, silence or junk…" and "a gateway's long replies…" in `test/clients/package.test.mjs`.
- **Cost:** large downloads from one gateway no longer overlap.
