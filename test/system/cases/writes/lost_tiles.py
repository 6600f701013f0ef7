#!/usr/bin/env python3
"""Every copy of one shard's tiles is lost. Keys are then refused at every block, and `status --check` finds nothing wrong.

A bridge must then bring them back. CONTROL=1 leaves the tiles alone."""
import glob

from lib import *


def refused():
    return sum(run("state", "--root", "root.json", "--state", "client", "--timeout", "3s", "--block", 10, "0x%040x" % (0xabc0 + i))[0] != 0 for i in range(12))


def body():
    peers = range(11, 19)
    node(10, peers, "--block-scale", "0.05", "--state-scale", "0.05", bits=2)
    for i in peers:
        peer(i)
    publish(1, 10)
    stop(*names(peers))
    for path in [] if CONTROL else glob.glob("peer*/tiles-000001.*") + glob.glob("peer*/journal.*"):
        os.remove(path)
    for i in peers:
        peer(i)
    ready(peers)
    lost = refused()
    code, out, _ = run("status", "--root", "root.json", "--check", "--grace", "2s", "--max-age", "0")
    say(out)
    bridge()
    wait("the bridge to place the tiles again", lambda: refused() == 0, 180)
    say("every key can be read again")
    return lost > 0 and code == 0, "%d of 12 keys were refused, and status --check exited with %d" % (lost, code)


main(body)
