#!/usr/bin/env python3
"""In a backfill, a rescue leaves out the blocks that were stored in the half minute before the deaths, and nothing copies them later.

One bridge follows the chain, and another backfills. Seven holders of a shard die. Nobody joins, and the grain never changes.
CONTROL=1 runs no backfill. CONTROL=2 has the backfill, but stops the chain 60 s before the deaths."""
from lib import *

COUNT, DEAD, PATIENCE, BITS = env("COUNT", 26), env("DEAD", 7), env("PATIENCE", 320), env("BITS", 16)


def body():
    peers = list(range(11, 11 + COUNT))
    node(8000, peers[:12], "--block-scale", "0.05", "--state-scale", "0.02", "--no-index", bits=BITS, interval=env("INTERVAL", "2s"))
    for i in peers:
        peer(i)
    joined(peers)
    bridge("--from", 7950)
    if not CONTROL:
        slow_backfill(1, 7949)
    time.sleep(30)
    if os.environ.get("CONTROL") == "2":
        rpc("larchain_setInterval", 0)
    time.sleep(60 + env("SHIFT", 0))
    has = {i: bundle_copies([i]) for i in peers}
    newest = min(sorted(blocks("settled"))[-6:-2], key=lambda n: sum(n in has[i] for i in peers))
    dead = [i for i in peers if newest in has[i]][:DEAD] if DEAD else [i for i in peers if newest in has[i]][1:]
    settled = blocks("settled")
    say("settled blocks by their copies:", spread(bundle_copies(peers), settled), "; killing", dead)
    kill(*names(dead))
    peers, began = [i for i in peers if i not in dead], time.time()
    count = bundle_copies(peers)
    settled = {n for n in settled if count[n]}
    say("after the deaths:", spread(count, settled))
    late = None
    while True:
        time.sleep(10)
        count, took = bundle_copies(peers), time.time() - began
        short = sorted((count[n], n) for n in settled if count[n] < 8)
        say("%3d s after the deaths: %s; under 5: %s (the newest then was %d); %d blocks in all" % (took, spread(count, settled), [n for c, n in short if c < 5][:12], max(settled), len(count)))
        if took > 55 and short and short[0][0] < 5:
            late = "block %d had %d copies after %d s; " % (short[0][1], short[0][0], took)
        if not short:
            return bool(late), (late or "") + "every settled block has 8 copies after %d s" % took
        if took > PATIENCE:
            return True, "%d s after the deaths, %d settled blocks are under 8 copies: %s. status finds block %d on %d hosts" % (took, len(short), short[:12], short[0][1], len(holders(short[0][1])))


main(body)
