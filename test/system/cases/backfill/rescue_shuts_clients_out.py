#!/usr/bin/env python3
"""A peer that sends 1 Mbit/s is the chain's last holder. While empty peers rescue it, one client at a time is refused a block that only it has.

CONTROL=1 starts no empty peer, so that there is no rescue."""
import random

from lib import *

BLOCKS, OLD_PEERS, NEW_PEERS = 300, range(11, 16), range(16, 28)


def body():
    node(BLOCKS, [11, 16, 17], "--state-scale", "0.05", "--no-index", bits=8)
    peer(11, "--upload-limit", "1Mbit/s")
    for i in OLD_PEERS[1:]:
        peer(i)
    joined(OLD_PEERS)
    publish(1, BLOCKS)
    kill(*names(OLD_PEERS[1:]))
    for i in () if CONTROL else NEW_PEERS:
        peer(i)
    time.sleep(5)
    began, codes = time.time(), []
    while time.time() - began < 100:
        left = set(range(1, BLOCKS + 1)) - {block for kind, block, _ in copies(names(NEW_PEERS)) if kind == "bundles"}
        if len(left) < 10:
            break
        if hashes := rpc("eth_getBlockByNumber", hex(random.choice(sorted(left))), False)["transactions"]:
            codes.append(trace(random.choice(hashes[:60])))
            time.sleep(1)
    if len(codes) < 6:
        raise Setup("the rescue was over too soon")
    return 3 in codes, "%d of %d traces were refused" % (codes.count(3), len(codes))


main(body)
