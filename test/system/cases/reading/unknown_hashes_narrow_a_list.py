#!/usr/bin/env python3
"""One of 12 peers is dead. A list of 2,000 hashes, a tenth of them unknown, is traced with default settings. CONTROL=1 kills no peer."""
from lib import *
def body():
    network(12, [0, 1], node_flags=["--no-index"], blocks=300, bits=4)
    hashes = [h for b in range(1, 301) for h in txs(b)][:2000]
    hashes[::10] = ["0x" + os.urandom(32).hex() for _ in hashes[::10]]
    open("list", "w").write("\n".join(hashes))
    trace(5, state="st")
    if not CONTROL:
        kill("peer7")
    began = time.time()
    p = start("batch", "trace", "--root", "root.json", "--state", "st", "--hashes", "list", "--out", "out")
    wait("", lambda: p.poll() is not None, 130, must=False)
    took = time.time() - began
    return took > 70, "exit %s after %.0f s, with %d of %d lines" % (p.poll(), took, len(open("out").readlines()), len(hashes) - len(hashes[::10]))
main(body)
