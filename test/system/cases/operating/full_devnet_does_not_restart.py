#!/usr/bin/env python3
"""A devnet whose chain has not grown does not start with a lower capacity, though its peers hold every block.
CONTROL=1 has the chain grow by one block first."""
from lib import *

FLAGS = ["--peers", 5, "--blocks", 40, "--block-interval", 0]


def body():
    net = devnet(*FLAGS)
    if not net:
        raise Setup("the first start failed:\n" + log("devnet"))
    if CONTROL:
        rpc("larchain_mine", 1, port=port_of(net["archive_rpc"]))
        settled(1, 41, "net/bridge", 100)
    stop("devnet")
    if devnet(*FLAGS, "--capacity", "10MB", seconds=300):
        return False, "the devnet carries on"
    return True, "it does not start again: %s" % [l for l in open("devnet.log") if l.startswith("tracewell:")]


main(body)
