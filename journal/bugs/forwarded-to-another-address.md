# The router forwarded to an address on which the peer did not listen

Found by a tester (a model). `--listen` named the machine's second address, and the peer stayed `unreachable`.

**Cause.** The mapping always named the first address of the default route's interface.

**Fix.** It names the address that the socket is bound to, if there is one. It costs nothing.

**Test.** `TestThePortIsForwardedToWhereThePeerListens`.
