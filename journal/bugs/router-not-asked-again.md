# A peer gave up on a router that would have forwarded its port

Found by a tester (a model). One unanswered renewal of a 120 s mapping closed the port for 244 s, and UPnP faults 402 and 729 got no second try.

**Cause.** A failed renewal forgot the mapping and its lifetime, and waited the 5 minutes of a router that forwards nothing. Only faults 718 and 725 had remedies.

**Fix.** The mapping stands until its lifetime ends. The next request comes after half of the time to or since that end. Faults 606 and 729 try another port, and 402 and 501 a lease without an end. The other port follows from the peer's key, so kills leave no pile of mappings.

**Tests.** `TestAnUnansweredRenewalIsSoonRepeated`, `TestEveryFaultWithARemedyGetsIt`.
