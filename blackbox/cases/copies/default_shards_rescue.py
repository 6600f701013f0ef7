#!/usr/bin/env python3
"""With the default 65,536 shards, a last copy of 100 blocks on an unlimited line does not have 5 copies in 45 s. Nobody is silent.
With SLOW=1 the last holder has --upload-limit 100kbit/s, and the test is whether 4 minutes copy even a quarter of the promised 2 MB.
CONTROL=1: the same chain with --shard-bits 6."""
from lib import *
SLOW = os.environ.get("SLOW") == "1"
def body(n):
    peers = list(range(1, 9))
    n.node(100, [1, 2, 3], *(("--shard-bits", 6) if CONTROL else ()))
    for i in peers: n.peer(i)
    n.bridge(100); n.kill("node")
    want = set(n.holders())
    wait("8 copies of all", lambda: min(n.spread(want)) == 8, 200, 3)
    if SLOW: n.kill(1, sig=signal.SIGTERM); n.peer(1, "--upload-limit", "100kbit/s"); n.ready([1])
    time.sleep(50)
    say(len(want), "items in", len({x[1] for x in want}), "shards are on 8 hosts")
    n.kill(*peers[1:])
    for i in peers[1:]:
        for f in os.listdir(n.folder(i)):
            if f.endswith((".data", ".index")): os.remove(os.path.join(n.folder(i), f))
        n.peer(i)
    t = time.time(); say("7 of the 8 peers lose their items, and are restarted at once")
    limit = 240 if SLOW else 150
    while True:
        time.sleep(15)
        spread, took = n.spread(want), time.time() - t
        say("%d s: items by copies %s; bundles alone %s" % (took, spread, n.spread(want, kind="bundles")))
        if min(spread) >= 5 or took > limit: break
    if SLOW:
        sent = n.metrics(1).get("sent_bytes_total", 0) / 1e6
        copied = sum(n.sizes[x] for x in n.holders(peers[1:])) / 1e6
        return copied < .5, "after %d s, %.2f MB of %.1f MB have a second copy; the holder has sent %.1f MB since its start" % (took, copied, sum(n.sizes[x] for x in want) / 1e6, sent)
    return min(spread) < 5 or took > 80, "after %d s, %d of %d items have under 5 copies, and %d have one" % (took, sum(v for k, v in spread.items() if k < 5), len(want), spread.get(1, 0))
main(body)
