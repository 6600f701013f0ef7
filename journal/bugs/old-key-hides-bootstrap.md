# A returning peer never joined once the bootstrap address had a new key

Found by a tester (a model). The other peers of its address book had gone. It said "no other peer answers" for good, and hashes of which it had the last copies were `not_found`.

**Cause.** The check of reachability draws one relay for each address. The book's contact, with the old ID, won over the bootstrap entry, so every call was refused. Nothing else is asked before the first verdict.

**Fix.** A relay's address that proves to have another key is asked again with no ID. That also opens the addresses that only the book has. It costs a round trip.

**Elsewhere.** Pings, a bridge's survey and a client's search already go on to whoever is at the address. A lookup can lose a bootstrap entry to an old ID, but only by a race that the entry won in 50 of 50 tries, and lookups repeat.

**Test.** `TestAPeerJoinsThroughAnAddressThatHasANewKey`.
