#!/usr/bin/env python3
"""A last holder's folder of the last release ($TRACEWELL_OLD) is copied to a new machine, and the copy breaks off before its last files, tiles-*. There it runs this build, and retires.
CONTROL=1 upgrades before the copy."""
from lib import *


def body():
    old, new = list(range(11, 16)), list(range(21, 27))
    node(20, [11, 21], "--block-scale", "0.05", "--state-scale", "0.02", bits=3, program=OLD)
    for i in old:
        peer(i, program=OLD)
    joined(old)
    publish(0, 20)
    wait("its count of hosts", lambda: os.path.exists("peer11/hosts"))
    stop("node", *names(old))
    if CONTROL:
        peer(11)
        wait("the peer", lambda: status(11))
        stop("peer11")
    wanted = [x for x in items("peer11") if x[0] == "tiles"]
    sh("mkdir away; mv peer11/tiles-* away")
    for i in new + [11]:
        peer(i)
    ready([11])
    say(health(11))
    r = start("retire", "retire", "--data", "peer11")
    wait("", lambda: r.poll() is not None, 130, must=False)
    say(health(11), log("retire", 2), histogram(copies(names(new)), wanted))
    return r.poll() == 0 and len(wanted) > 0, "it retired, and none of its %d tiles is on any peer" % len(wanted) if r.poll() == 0 else "it waits"


main(body)
