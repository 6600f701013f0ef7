#!/usr/bin/env python3
"""All ten peers lose their disks at block 60. Five have a copy from block 20, and five start empty. `status --check` must not exit with 0.

HOW=old: all ten have a copy, made under an earlier release ($TRACEWELL_OLD) just before the upgrade. CONTROL=1: all have a copy, made under this program.
WATCHED=1: a check has run at block 60."""
from lib import *

PEERS = list(range(11, 21))
OLD = os.environ.get("HOW") == "old" and not CONTROL


def body():
    node(*network(PEERS, 2), "--no-index", blocks=20, scale=TINY, program=os.environ["TRACEWELL_OLD"] if OLD else TW)
    for i in PEERS:
        peer(i, "--no-port-mapping", program=os.environ["TRACEWELL_OLD"] if OLD else TW)
    up(PEERS)
    publish("--to", 20)
    stop(*names(PEERS))
    saved = PEERS if CONTROL or OLD else PEERS[:5]
    for i in saved:
        sh("cp -a peer%d copy%d" % (i, i))
    for i in PEERS:
        peer(i)
    up(PEERS)
    rpc("larchain_mine", 40)
    publish("--to", 60)
    if os.environ.get("WATCHED") == "1" and check("--no-index")[0] != 0:
        raise Setup("the check fails before the loss")
    kill(*names(PEERS))
    for i in PEERS:
        sh("rm -r peer%d" % i + (" && cp -a copy%d peer%d" % (i, i) if i in saved else ""))
        peer(i)
    up(PEERS)
    time.sleep(20)
    code, found = check("--no-index")
    say(code, found)
    refused = trace(50)
    if refused[0] != 3:
        raise Setup("block 50 is not refused: %s" % (refused,))
    return code == 0, "the check exits with %d; block 50: %s" % (code, refused[2])


main(body)
