#!/usr/bin/env python3
"""A peer that has missed a farewell still cannot retire from a small network, if the others have been restarted since.

Seven peers hold 20 blocks. Two retire, one of them while a third is stopped. The other four are restarted one at a time, as in an upgrade, and
the third is asked to retire. CONTROL=1 restarts none."""
from lib import *


def body():
    peers = range(11, 18)
    node(20, peers, "--block-scale", "0.05", "--state-scale", "0.05", bits=2)
    for i in peers:
        peer(i)
    publish(1, 20)
    wait("copies", lambda: all(status(i).get("bundles") == 20 for i in peers))
    time.sleep(10)
    if not retire_with_one_away():
        raise Setup("the first has not retired")
    for i in [] if CONTROL else range(13, 17):
        stop("peer%d" % i)
        peer(i)
        ready([i])
    time.sleep(10)
    if retire(12, 200):
        return False, "it has retired"
    say(log("peer12", 1))
    return True, "retire does not end, though all four other hosts answer and hold everything"


def retire_with_one_away():
    stop("peer12")
    first = retire(11, 150)
    peer(12)
    ready([12])
    time.sleep(15)
    return first and retire(17, 150)


main(body)
