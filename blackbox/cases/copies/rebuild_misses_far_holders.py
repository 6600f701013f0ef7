#!/usr/bin/env python3
"""The network has grown round its holders, and the newcomers are full. A shard's locators are lost. The rebuild gets no pointers,
so it never reads the blocks whose holders are far, though any client can. CONTROL=1: 60 newcomers and not 190, so that no holder is that far."""
from lib import *
BITS, BLOCKS = 6, 128
def point(s): return s << (64 - BITS) | ((s + 1) * 0x9e3779b97f4a7c15 % 2**64) >> BITS
def shard(block): return int(format(block % 2**BITS, "0%db" % BITS)[::-1], 2)
def body(n):
    old, new = list(range(1, 6)), list(range(11, 71 if CONTROL else 201))
    n.node(BLOCKS, new[:2], "--shard-bits", BITS, "--block-scale", 0.7, "--state-scale", 0.05)
    ident = {}
    def start(i, wanted, *more):
        """Starts a peer with new keys until its identity suits."""
        while True:
            os.makedirs(n.folder(i))
            if more:  # --capacity counts every file, so this one makes the peer full from the start
                with open(os.path.join(n.folder(i), "ballast"), "wb") as f: f.truncate(4_000_000)
            n.peer(i, *more)
            ident[i] = int(wait("an identity", lambda: re.search(r"id=(\w+)", n.log("p%d" % i)), 30, .02)[1], 16)
            if wanted(ident[i]): return
            n.kill(i); shutil.rmtree(n.folder(i)); os.remove(n.path("p%d.log" % i))
    for i in old: start(i, lambda x: x >> 62 == 0)  # as a shard's far holders lie, on one side of the space
    for i in new[:2]: start(i, lambda x: x >> 62 != 0, "--capacity", "5MB")  # the root file's peers, which hold nothing
    n.bridge(BLOCKS); n.kill("node")
    s = ident[1] >> (64 - BITS); nearest = min(ident[i] ^ point(s) for i in old[:2])
    lost = {x for x in n.holders() if x[0] == "locators" and x[3][0] >> (8 - BITS) == s}
    n.kill(*old, sig=signal.SIGTERM)
    old = old[:2]  # the other three have left
    for i in old:
        for f in os.listdir(n.folder(i)):
            if f.split(".")[0] in {"locators-" + x[1] for x in lost}: os.remove(os.path.join(n.folder(i), f))
        n.peer(i)
    t = time.time(); say("all copies of the", len(lost), "locators of shard", s, "are gone")
    for i in new[2:]: start(i, lambda x: x ^ point(s) > nearest, "--capacity", "5MB"); time.sleep(.1)
    n.ready(new, 200); say(len(new), "peers with no room have joined")
    missing = lambda: lost - set(n.holders(old))
    wait("the rebuild", lambda: any("rebuilding" in n.log("p%d" % i) for i in old), 600 - (time.time() - t), 2)
    say("the rebuild begins"); t = time.time()
    while time.time() - t < int(os.environ.get("PATIENCE", 100)):
        time.sleep(20); say(len(missing()), "of", len(lost), "locators are missing")
        if not missing(): return False, "all %d locators are back" % len(lost)
    rank = lambda b: sum(x ^ point(shard(b)) < min(ident[i] ^ point(shard(b)) for i in old) for x in map(ident.get, new))
    say("peers nearer than the first holder: for blocks still missed", sorted({rank(x[2]) for x in missing()}), "; for those rebuilt, at most", max([rank(x[2]) for x in lost - missing()] or [0]))
    for i in old:
        if os.path.exists(os.path.join(n.folder(i), "rebuild")): say("its record:", open(os.path.join(n.folder(i), "rebuild")).read()[:200])
    shown = 0
    for x in sorted(missing())[:4]:
        number, named = n.trace(x[2]), n.trace("0x" + x[3].hex())
        say("block", x[2], "by number: exit", number[0], "| its transaction by hash: exit", named[0], named[1][:40]); shown += number[0] == 0 and named[0] != 0
    return shown > 0, "%d of %d locators are not rebuilt, while %d of 4 of their blocks trace by number and not by hash" % (len(missing()), len(lost), shown)
main(body)
