# A peer got no port from a real router

**Found by** a model that put a peer behind miniupnpd, in network namespaces.

**Cause.** The path to the router followed the machine's defaults. The peer asked from its card's first address, which can be a link-local one, and UPnP's requests went to `http_proxy`.

**Fix.** The kernel names the address from which it reaches the router. UPnP goes by no proxy, and follows no redirect.

**Shown** with miniupnpd 2.3.1 and real NAT, in both cases. The suite's router is a fake on loopback, for which Go uses no proxy, so it tests neither.
