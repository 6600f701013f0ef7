#!/usr/bin/env python3
"""A backup that was taken under the previous release ($TRACEWELL_OLD) is not noticed as a copy on a new machine: with no mark there and no peer up, the node starts on it and signs a second history.

CONTROL=1 takes the backup after the upgrade, and the node refuses to start."""
from lib import *


def body():
    flags = network(range(11, 16))
    node(*flags, program=TW if CONTROL else OLD)
    sh("cp -r chain backup")
    stop("node")
    node(*flags)
    send()
    block = tip()
    rpc("larchain_mine", 200)
    hash_of = lambda: rpc("eth_getBlockByNumber", hex(block), False)["hash"]
    signed = hash_of()
    stop("node")
    sh("rm -r chain root.json.signed; cp -r backup chain")
    if not node(*flags, must=False):
        return False, "the node refuses the folder: " + log("node", 1)
    rpc("larchain_mine", 200)
    return hash_of() != signed, "final block %d was %s, and is %s" % (block, signed, hash_of())


main(body)
