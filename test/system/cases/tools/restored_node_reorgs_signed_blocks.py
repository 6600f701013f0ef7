#!/usr/bin/env python3
"""A node that is restored from a good backup must not let a legal reorg replace blocks that have been signed.

The backup has blocks up to 168, and those up to 100 are signed later. The reorg is sent as soon as the node
answers, and again until it is taken. CONTROL=1 restarts the node on its own folder."""
from lib import *


def body():
    flags = whole(range(11, 17), peer_flags=())
    shutil.copytree("chain", "backup")
    rpc("larchain_mine", 60)
    settled(1, 100)
    block = lambda: rpc("eth_getBlockByNumber", hex(100), False)["hash"]
    final = block()
    stop("node")
    if not CONTROL:
        shutil.rmtree("chain")
        shutil.copytree("backup", "chain")
    if not start_node(*flags):
        raise Setup("the node did not start:\n" + log("node"))
    first = call("larchain_reorg", 80)
    say("the first reorg:", first)
    wait("a reorg to be taken", lambda: "result" in first or "result" in call("larchain_reorg", 80))
    rpc("larchain_mine", 70)
    wait("later blocks to be signed", lambda: signed() > 100, 30, must=False)
    gateway()
    served = rpc("eth_getBlockByNumber", hex(100), False, port=8545)["hash"]
    return not final == served == block(), "final block 100 was %.14s, and is %.14s at the gateway and %.14s at the node" % (final, served, block())


main(body)
