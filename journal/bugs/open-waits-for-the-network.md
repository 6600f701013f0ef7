# After a wrong root file, opening a client waited for the network

- **Found by:** a tester (a model), on the released program.
- **How it showed:** with silent peers, `--timeout 1s` was refused after 3.1 s.
- **Cause:** `Open` asked peers whether another pin's bans are of this history.
- **Fix:** that runs in the background, and a request gives it a fifth of its own time at most.
- **Tests:** `TestAnotherPinsBansHoldUpNeitherOpenNorARefusal`.
- **Cost:** if the proof is slower than that, a request may ask a peer that is banned under the other pin. It still verifies what it gets.
