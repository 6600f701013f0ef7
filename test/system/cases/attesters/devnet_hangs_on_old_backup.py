#!/usr/bin/env python3
"""A devnet whose node is restored from a backup that lacks a final reorg neither starts nor fails. CONTROL=1 makes none."""
from lib import *
FLAGS = ["--peers", 5, "--blocks", 5, "--block-interval", 0]
def body():
    port = port_of(devnet(*FLAGS)["archive_rpc"])
    sh("cp -r net/archive backup")
    if not CONTROL: rpc("larchain_reorg", 127, port=port)
    rpc("larchain_mine", 5, port=port)
    settled(1, 10, "net/bridge")
    stop("devnet")
    sh("rm -r net/archive; cp -r backup net/archive")
    try: net = devnet(*FLAGS, seconds=130)
    except Setup: return True, "no start and no failure in 130 s:\n" + log("devnet", 2) + "\n" + log("net/logs/archive", 2)
    return False, "it starts: %s" % sweep(["5", "10"], root=net["root"]) if net else "it fails:\n" + log("devnet")
main(body)
