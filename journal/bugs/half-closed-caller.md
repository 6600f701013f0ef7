# A caller that half-closed got "context canceled"

- **Found by:** a tester (a model), on the released program.
- **How it showed:** `nc -N` and socat got -32000 for stored blocks.
- **Cause:** net/http ends a request's context when it reads the end of the stream.
- **Fix:** only a write tells a half-close from a hang-up. So such a caller is sent a space every 100 ms until its answer begins, and its work ends when a write fails.
- **Tests:** `TestCallerThatHalfClosesIsAnsweredAndOneThatHangsUpIsNot`.
- **Cost:** work for a caller that has hung up goes on for 0.2 s and a round trip, or, once the answer has begun, until the next write.
