#!/usr/bin/env python3
"""Five early holders have all 1,024 shards. 104 peers join; those in one half of the space are full. A summary gives a newcomer only the 512 claims nearest to it,
so those with room never see the shards of the other half. CONTROL=1: as many are full, all over the space."""
from lib import *
BITS, BLOCKS = 10, 100
def body(n):
    old, new = list(range(1, 6)), list(range(11, 115))
    n.node(BLOCKS, old, "--shard-bits", BITS, "--state-scale", 0.05)
    for i in old: n.peer(i)
    n.bridge(BLOCKS); n.kill("node")
    want = set(n.holders()); say(len(want), "items in", len({x[1] for x in want}), "shards are stored")
    for i in new:
        full = i % 2
        while True:  # new keys, until the identity suits
            os.makedirs(n.folder(i))
            if full:  # --capacity counts every file, so this one makes the peer full from the start
                with open(os.path.join(n.folder(i), "ballast"), "wb") as f: f.truncate(4_000_000)
            n.peer(i, "--no-mirrors", *(("--capacity", "5MB") if full else ()))
            ident = int(wait("an identity", lambda: re.search(r"id=(\w+)", n.log("p%d" % i)), 30, .02)[1], 16)
            if CONTROL or ident >> 63 == full: break
            n.kill(i); shutil.rmtree(n.folder(i)); os.remove(n.path("p%d.log" % i))
    n.ready(new, 200); say("52 peers with room, and 52 with none, have joined"); t = time.time()
    halves = [{x for x in want if x[0] == "locators" and x[3][0] >> 7 == h} for h in (0, 1)]
    while time.time() - t < int(os.environ.get("PATIENCE", 320)):
        time.sleep(30); by = n.holders()
        short = [sum(len(by[x]) < 8 for x in half) for half in halves]; alone = [sum(by[x] <= set(old) for x in half) for half in halves]
        say("locators in each half:", [len(h) for h in halves], "| under 8 copies:", short, "| on no newcomer:", alone)
        if not any(short): return False, "all have 8 copies after %d s" % (time.time() - t)
    return alone[1] > 0 and alone[0] == 0, "after %d s, %s locators of the two halves are on no newcomer" % (time.time() - t, alone)
main(body)
