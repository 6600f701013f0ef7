#!/usr/bin/env python3
"""In a small, partly upgraded network, a peer of the second release retires. An upgraded peer then cannot.

Six peers hold 20 blocks; one runs $TRACEWELL_OLD, which says no farewell. CONTROL=1 has it upgraded too."""
from lib import *
import lib


def body():
    peers, new = range(11, 17), TW
    lib.TW = OLD  # today's bridges leave its peers out
    node(20, peers, "--block-scale", "0.05", "--state-scale", "0.05", bits=2)
    for i in peers:
        peer(i)
    publish(1, 20)
    lib.TW = new
    for i in peers[0 if CONTROL else 1:]:
        stop("peer%d" % i)
        peer(i)
    wait("copies", lambda: all(status(i).get("bundles") == 20 for i in peers))
    time.sleep(10)
    lib.TW = new if CONTROL else OLD
    if not retire(11, 200):
        raise Setup("the first has not retired")
    lib.TW = new
    time.sleep(20)
    if retire(12, 200):
        return False, "both have retired"
    say(log("peer12", 1))
    return True, "retire does not end, though all four other hosts answer and hold everything"


main(body)
