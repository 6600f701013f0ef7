# Peers that started while a link was down stayed two networks

Found by a tester (a model). Sixteen peers at two sites started 40 s before the link between them, with the bootstrap peer gone. Each side saw only itself until a restart.

**Cause.** The address book was pinged once. Only peers that had been live in this run were tried again.

**Fix.** A member tries one address of its book that is not in its table about every 10 s, for good. It costs a ping a round for as long as the book has a dead entry, and about 32 pings a round in a whole large network.

**Test.** `TestPeersThatStartWhileALinkIsDownBecomeOneNetwork`.
