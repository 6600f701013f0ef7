#!/usr/bin/env python3
"""The last holder of 60 blocks sends 100 kbit/s, and five empty peers are copying from it. `status --check` says that its blocks are lost or unstored.

CONTROL=1 leaves out the five, so nobody copies."""
from lib import *

FIRST, LATER = list(range(11, 16)), list(range(16, 21))


def body():
    node(*network(FIRST + LATER, 2), blocks=60, scale=["--state-scale", "0.02"])
    for i in FIRST:
        peer(i)
    up(FIRST)
    publish("--to", 60)
    stop(*names(FIRST))
    peer(11, "--upload-limit", "100kbit")
    for i in [] if CONTROL else LATER:
        peer(i)
    time.sleep(30)
    for _ in range(3):
        code, found = check("--grace", "0s")
        say(code, found)
        if code == 4 and (found["lost_blocks"] or found["stored"] != {"first": 1, "last": 60}):
            return True, "the holder is %s, and the check says %s" % (health(11), found["problems"])
    return False, "no block was called lost or unstored"


main(body)
