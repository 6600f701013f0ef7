# A short request with no length held 50 MB of a gateway's budget

**Found by** a tester, which is a model, by reading.

**Cause.** A body of over 32 KB takes all that it may need in one step. With no length that is the most that any may have, and it was kept until the answer. So only four such requests ran at once.

**Fix.** The rest is given back as soon as the body has ended. To grow in steps was weighed, but then many stalled senders each hold a part, and none can finish.

**Test.** `TestAShortChunkedBodyHoldsLittleRoom`, which failed before.

**Cost.** One copy of the body. It still needs the 50 MB while it arrives, as a sender could have by announcing that length.
