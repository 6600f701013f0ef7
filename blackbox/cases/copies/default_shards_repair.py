#!/usr/bin/env python3
"""With the default 65,536 shards, one dead peer's 300 blocks are not back on 8 hosts in 5 minutes, and every peer is far over 60 MB.
CONTROL=1: the same chain with --shard-bits 6."""
from lib import *
def body(n):
    peers = list(range(1, 9))
    n.node(300, [1, 2, 3], *(("--shard-bits", 6) if CONTROL else ()))
    for i in peers: n.peer(i)
    n.bridge(300); n.kill("node")
    want = set(n.holders())
    wait("8 copies of all", lambda: min(n.spread(want)) == 8, 200, 5); time.sleep(20)
    say(len(want), "items in", len({x[1] for x in want}), "shards are on 8 hosts; peak MB of each peer:", [round(n.rss(i)) for i in peers])
    n.kill(8); n.peer(9); t = time.time(); say("peer 8 dies, and the empty peer 9 joins")
    def cpu(): return sum(sum(map(int, open("/proc/%d/stat" % n.procs["p%d" % i].pid).read().split()[13:15])) for i in n.alive()) / os.sysconf("SC_CLK_TCK")
    before = cpu()
    while True:
        time.sleep(min(30, max(t + 315 - time.time(), 0)))  # 5 minutes, and 15 s to notice
        short, took = len(want - n.items(9)), time.time() - t
        say("%d s: %d items are still on 7 hosts; the peers together have used %.1f cores" % (took, short, (cpu() - before) / took))
        if not short or took >= 315: break
    most = max(n.rss(i) for i in n.alive())
    return short or most > 100, "after %d s, %d of %d items lack their 8th copy; the largest peer has reached %d MB" % (took, short, len(want), most)
main(body)
