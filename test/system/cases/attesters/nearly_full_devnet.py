#!/usr/bin/env python3
"""A devnet does not start again with a --capacity that leaves its peers 5% free, though it does with less room and with more.
CONTROL=1 gives it less (1% free)."""
from lib import *

FLAGS = ["--peers", 5, "--blocks", 20, "--block-interval", 0]


def body():
    net = devnet(*FLAGS)
    if not net:
        raise Setup("the first start failed:\n" + log("devnet"))
    stop("devnet")
    net = devnet(*FLAGS)  # now the journals are empty
    s = json.loads(get(net["peers"][0]["http"][7:] + "/status")[1])
    stop("devnet")
    needs = s["used_bytes"] + 1_305_000  # a peer keeps this, and a 500th of its capacity, for itself
    capacity = int(needs / (0.998 - (0.01 if CONTROL else 0.05)))
    say("a peer holds", s["used_bytes"], "and is given", capacity)
    if devnet(*FLAGS, "--capacity", capacity, seconds=300):
        return False, "the devnet carries on"
    return True, "it does not start again: %s" % [l for l in open("devnet.log") if l.startswith("tracewell:")]


main(body)
