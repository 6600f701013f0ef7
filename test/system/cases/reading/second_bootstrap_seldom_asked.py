#!/usr/bin/env python3
"""All 32 peers of the root file are gone. The user names two with --bootstrap, of which the first is down. `status` fails, and new peers are slow to join.
MODE=returning: one live peer is named, but the joining peers have saved addresses, all dead. CONTROL=1: new folders, and the live one is named first."""
from lib import *
RETURNING = os.environ.get("MODE") == "returning" and not CONTROL


def body():
    network(10, [0, 1, 2], node_flags=["--no-index"], blocks=20, bits=4)
    live, dead, new = ip(5) + ":7847", ip(99) + ":7847", range(20, 28)
    if RETURNING:  # the network moves to other addresses while these are away
        for i in new:
            peer(i)
        ready(new)
        stop(*names(new))
        stop(*names(range(10)))
        live = ip(45) + ":7847"
        for i in range(10):
            peer(i, "--bootstrap", live, at=40 + i)
        ready(range(40, 50), 40)
    root = json.load(open("root.json"))
    json.dump(dict(root, bootstrap=[ip(i) + ":7847" for i in range(100, 132)]), open("root.json", "w"))
    flags = ["--bootstrap", live if RETURNING else ",".join([live, dead] if CONTROL else [dead, live])]
    began = time.time()
    for i in new:
        peer(i, *flags, at=40 + i)

    def one(k):
        if k in new:
            return ready([40 + k], 45, must=False) and round(time.time() - began)
        return run("status", "--root", "root.json", *flags)[::2]
    results = each(one, [*new, *range(8)], 16)
    joins, failed = results[:8], [r for r in results[8:] if r[0]]
    return bool(failed) or None in joins, "seconds to serve (None: over 45) %s; status failed %d of 8 %s" % (joins, len(failed), failed[:1])


main(body)
