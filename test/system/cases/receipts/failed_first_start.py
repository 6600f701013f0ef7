#!/usr/bin/env python3
"""A failed first start of the last release leaves an identity with no tag. A peer then runs in that folder, fills it, and is retired.
CONTROL=1 leaves out the failed start."""
from lib import *


def body():
    peers = list(range(11, 18))
    node(*network(peers, 2), blocks=12, scale=TINY)
    if not CONTROL:
        run("notary", "--data", "peer11", ip(11) + ":7847", program=os.environ["TRACEWELL_OLD"])
        for name in "identity", "identity.spare":
            os.truncate("peer11/" + name, 82)  # as that release wrote them
    for i in peers:
        peer(i)
    backfill(12)
    ready(peers)
    say("bundles", status(11).get("bundles"))
    command = retire(11)
    done = ended(command, 30)
    say("\n" + said(11) + "\n" + log("peer11", 6), health(11))
    return not done, "the retirement " + ("ended" if done else "waits")


main(body)
