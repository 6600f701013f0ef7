#!/usr/bin/env python3
"""A bridge with an uplink of a few Mbit/s takes ten minutes or more over a large block of which its line could carry five copies in one.

The bridge offers the block to more peers whenever an offer is late. They share its line, each falls under the 64 KiB/s that a
peer demands of a long item, and all give up and start again. Its /health says "all is well" throughout.
By default the line has 3 Mbit/s (MBIT) and the block 4 MB of code (MB); 16 sound peers have no limits. An ordinary block follows every 12 s.
CONTROL=1 gives the line 8 Mbit/s, the speed that the bridge assumes.
"""
from twlib import *

RATE, SIZE, PATIENCE = float(os.environ.get("MBIT", 8 if CONTROL else 3)) * 125000, int(float(os.environ.get("MB", 4)) * 1e6), int(os.environ.get("PATIENCE", 240))


def scenario(net):
    net.wan(1, 0, step=.005, up={"127.0.1.1": RATE})
    net.node(1, 4, scale=.3)
    blocks = [net.code_block(net.contracts(SIZE // 24576))[0]]
    net.archive("larchain_mine", 128)
    for _ in range(int(os.environ.get("PEERS", 16))):
        net.peer()
    time.sleep(5)
    b = net.bridge(0, ["--from", str(blocks[0])])
    net.archive("larchain_setInterval", 12000)
    began, done = time.time(), lambda: b.has("stored", blocks[0], blocks[-1])
    while time.time() - began < PATIENCE and not done():
        time.sleep(15)
        p = b.progress()
        say("final %d, stored %s; the peers have fetched %d MB;" % (p["final"], p["stored"], sum(q.status()["received_bytes"] for q in net.peers) / 1e6),
            http_call(b.http, "/health")[1].decode().strip())
    answer = net.trace(str(blocks[0]), "client")[0]
    return not done(), "after %d s blocks %s are %sstored (five copies need %d s of the line). A trace of the first: %s" % (
        time.time() - began, blocks, "" if done() else "not ", 5 * SIZE / RATE, answer[:150])


main(scenario)
