# With --out, a refusal took twice the timeout

- **Found by:** a tester (a model), on the released program.
- **How it showed:** on a silent network, `trace --out F 5` was refused after 20 s.
- **Cause:** every target that was unavailable got a second try.
- **Fix:** it gets one only if other fetches of the run came slowly meanwhile, which shows that the run itself filled the line. The manual says so.
- **Tests:** `TestOnlyAFullLineEarnsASecondTry`.
- **Cost:** none.
