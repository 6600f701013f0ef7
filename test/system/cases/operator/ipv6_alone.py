#!/usr/bin/env python3
"""A peer that has only IPv6 never joins, though every bootstrap peer answers over IPv6, since they are listed at IPv4.

CONTROL=1 gives it IPv4 instead."""
from lib import *


def body():
    sh("ip addr add 10.0.0.1/32 dev lo; ip addr add 10.0.0.2/32 dev lo; ip addr add fd00:1::1/128 dev lo nodad; ip addr add fd00:2::1/128 dev lo nodad")
    seeds = [11, 12, 13]
    node("--shard-bits", 4, "--hosts", "address", "--bootstrap", ",".join("%s:%d" % (host, 7000 + i) for i in seeds for host in ("10.0.0.1", "[fd00:1::1]")))

    def join(i, listen, *flags):
        start("peer%d" % i, "peer", "--root", "root.json", "--data", "peer%d" % i, "--listen", listen, "--http", ip(i) + ":7848", "--no-port-mapping", *flags)

    for i in seeds:
        join(i, ":%d" % (7000 + i), "--advertise", "10.0.0.1:%d" % (7000 + i))
    wait("the bootstrap peers", lambda: all(status(i).get("neighbours") == 2 for i in seeds))
    join(20, "10.0.0.2:7847" if CONTROL else "[fd00:2::1]:7847")
    joined = wait("", lambda: status(20).get("neighbours"), 90, must=False)
    return not joined, health(20)


main(body)
