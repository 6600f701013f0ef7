#!/usr/bin/env python3
"""A holder among 12 starts again with another's identity, and must be able to retire. CONTROL=1: it keeps its own."""
from lib import *


def body():
    peers = list(range(11, 23))
    node(*network(peers, bits=5), blocks=32)
    for i in peers:
        peer(i, "--no-mirrors")
    time.sleep(4)
    assert bridge("--to", 32).wait(200) == 0
    stop("peer21")
    if not CONTROL:
        shutil.copy("peer22/identity", "peer21/identity")
    clone = peer(21, "--no-mirrors")
    wait("its state", lambda: '"%s"' % ("serving" if CONTROL else "duplicate") in get(ip(21) + ":7848/status")[1], 150)
    say("retiring")
    code, out, err = run("retire", "--data", "peer21", timeout=120)
    say(log("peer21", 8))
    return code != 0 or clone.wait(10) != 0, out or err


main(body)
