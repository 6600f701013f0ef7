#!/usr/bin/env python3
"""The only holders of the first blocks leave amid their epoch. The chain grows, `tracewell pin` renews the pin, and all other peers are then replaced by newcomers, who have only the new root file.
With no bridge and no archive node, the holders come back. The fault: their blocks are refused under the new root file.
CONTROL=1 replaces nobody. With TRACEWELL_FIRST, that program runs the holders until they leave. It takes about 3 minutes."""
from lib import *
AWAY, OTHERS, NEW, B = range(11, 16), range(21, 26), range(31, 39), 20


def body():
    first = os.environ.get("TRACEWELL_FIRST")
    node(B, [AWAY[0], OTHERS[0], NEW[0]], "--block-scale", "0.02", "--state-scale", "0.01", "--no-index", bits=4, program=first)
    for i in AWAY:
        peer(i, program=first)
    joined(AWAY)
    publish(1, B, "--no-index", program=first)
    stop(*names(AWAY))
    for i in OTHERS:
        peer(i)
    joined(OTHERS)
    rpc("larchain_mine", 1600)
    code, out, err = run("pin", "--root", "root.json", "--source", "http://127.0.0.1:8546")
    say(out.strip(), err)
    if code != 0 or json.load(open("root.json"))["pin"]["size"] < 1536:
        raise Setup("the pin was not renewed")
    kill("node")
    if not CONTROL:
        for i in NEW:
            peer(i)
        ready(NEW)
        retiring = [start("retire%d" % i, "retire", "--data", "peer%d" % i) for i in OTHERS]
        wait("the others to retire", lambda: all(p.poll() is not None for p in retiring), 400)
        if any(p.returncode for p in retiring):
            raise Setup("a retirement failed:\n" + log("retire%d" % OTHERS[0]))
        kill(*names(OTHERS))
        say("the others have retired")
    for i in AWAY:
        peer(i)
    began = time.time()
    served = wait("a trace", lambda: trace(1, "3s") == 0, 90, must=False)
    took, left = time.time() - began, refused(range(1, B + 1))
    return not served or left > 0, "%d s after the holders' return, %d of their %d blocks are refused" % (took, left, B)


main(body)
