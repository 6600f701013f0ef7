# Changed evidence verified once its signatures were taken out

Found by a tester (a model). With no signatures, a false size and a junk hash, a file verified against a root file with attesters. Its trace was the true one.

**Cause.** Unsigned evidence took the way meant for root files without attesters, which checks only the nodes shared with the pin.

**Fix.** For a reader with attesters, an unsigned checkpoint must be the pin itself, so that every byte is checked.

**Test.** `TestEvidenceWithoutSignaturesNeedsThePinItself`.

**Cost.** Evidence made with a root file that has no attesters needs that root file, another without attesters, or one with the same pin.

**What cannot be refused.** Evidence under the reader's own pin, with only its signatures taken out, is byte for byte what a client without
attesters writes. And a reader without attesters has nothing to check hashes past its pin by. Neither can change the trace.
