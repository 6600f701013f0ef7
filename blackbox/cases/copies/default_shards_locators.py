#!/usr/bin/env python3
"""With the default 65,536 shards, lost locators are neither reported nor rebuilt. All bundles survive; a sixteenth of the key space loses its locators.
CONTROL=1: the same loss with --shard-bits 4."""
from lib import *
def body(n):
    peers = list(range(1, 9))
    n.node(40, [1, 2, 3], *(("--shard-bits", 4) if CONTROL else ()))
    for i in peers: n.peer(i)
    n.bridge(40); n.kill("node")
    want = set(n.holders()); wait("8 copies of all", lambda: min(n.spread(want)) == 8, 200, 3)
    lost = {x for x in want if x[0] == "locators" and x[3][0] >> 4 == 5}
    target = "0x" + min(lost)[3].hex()
    if n.trace(target)[0]: raise SetupFailed("the hash does not trace")
    n.kill(*peers, sig=signal.SIGTERM)
    for i in peers:
        for f in os.listdir(n.folder(i)):
            if f.split(".")[0] in {"locators-" + x[1] for x in lost}: os.remove(os.path.join(n.folder(i), f))
        n.peer(i)
    n.ready(peers); t = time.time()
    if lost & set(n.holders()): raise SetupFailed("the locators are still there")
    say("every copy of", len(lost), "of", len(want), "items is gone; status --check -> exit", n.run("status", "--root", n.root, "--check", "--grace", "0s", "--max-age", "0").returncode)
    while time.time() - t < 400:
        time.sleep(20); back = len(lost & set(n.holders()))
        if back == len(lost): break
    code, why = n.trace(target); say("trace by hash -> exit", code, why[:40])
    return back < len(lost), "after %d s, %d of %d locators are back" % (time.time() - t, back, len(lost))
main(body)
