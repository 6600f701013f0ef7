#!/usr/bin/env python3
"""Evidence of state still verifies once a letter of its question is in the other case. CONTROL=1 changes the block's number instead."""
import zlib

from lib import *


def body():
    peers = range(11, 16)
    node(2, peers, "--block-scale", "0.05", "--state-scale", "0.05", bits=2)
    for i in peers:
        peer(i)
    publish(1, 2)
    run("state", "--root", "root.json", "--state", "client", "--block", 2, "--evidence", "file", "0x" + "ab" * 20)
    with open("file", "r+b") as file:
        changed = file.read()[:-4].replace(b'"block":"0x2"', b'"block":"0x1"' if CONTROL else b'"Block":"0x2"')
        file.seek(0)
        file.write(changed + zlib.crc32(changed).to_bytes(4, "big"))
    code = run("verify", "--root", "root.json", "file")[0]
    return code == 0, "verify exited with %d" % code


main(body)
