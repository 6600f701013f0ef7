# Wiped bootstrap peers were a network of their own for about 100 s

Found by the project's own records. New peers at the bootstrap addresses knew only each other.

**Cause.** The others asked a bootstrap entry only in their lookups, every two minutes.

**Fix.** A member tries one bootstrap address that is not in its table about every 10 s. The new peers still cannot know of the others until one calls.

**Test.** `TestNewPeersAtTheBootstrapAddressesAreSoonFound`.
