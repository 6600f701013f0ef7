#!/usr/bin/env python3
"""A volunteer who moves a machine from one network to another joins the two for good, and the smaller one's clients then get `unavailable`, after the whole timeout, for every unknown hash.

Two networks, each with its own chain, keys, root file and bootstrap peers.
One of the first's peers (no bootstrap peer) then stops, and the machine starts a peer of the second network: new folder, new key, same port.
CONTROL=1 starts that peer on a new address."""
from lib import *


def body():
    a, b, scale = list(range(11, 19)), list(range(31, 31 + int(os.environ.get("OTHERS", 14)))), ["--state-scale", "0.01", "--block-scale", "0.05"]
    node(*network(b[:2]), "--seed", 7, data="chainb", root="b.json", blocks=200, scale=scale)
    for i in b:
        peer(i, root="b.json")
    bridge(root="b.json", data="bridgeb")
    settled(1, 60, data="bridgeb")
    stop("bridge", "node")
    node(*network(a[:2]), blocks=200, scale=scale)
    for i in a:
        peer(i)
    bridge()
    settled(1, 60)
    stored = hashes(range(1, 21))
    stop("bridge")
    ready(a)
    stop("peer18")
    peer(20 if CONTROL else 18, root="b.json", data="moved")
    say("moved")

    time.sleep(35)
    known = [status(i).get("peers") for i in a[:-1]]
    say("peers known in the first network:", known)
    unknown = sweep(["0x" + os.urandom(32).hex() for _ in range(10)])
    wrong = [t for t in unknown.values() if "not_found" not in t]
    refused = sweep(stored + list(range(1, 21)))
    for text in wrong[:1] + list(refused.values())[:2]:
        say(text)
    bridge()
    rpc("larchain_mine", 40)
    began = time.time()
    ok = wait("", lambda: any(x <= 1 and 240 <= y for x, y in progress()["stored"]), 60, must=False)
    say("new blocks stored:", bool(ok), "after %.0f s" % (time.time() - began))
    return bool(wrong or refused or not ok), "the 7 peers know up to %d others; %d of 10 unknown hashes are not not_found; %d stored targets are refused" % (
        max(known), len(wrong), len(refused))


main(body)
