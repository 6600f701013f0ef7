#!/usr/bin/env python3
"""In a backfill, holders that were cut off for 70 s never fetch the new blocks that they missed.

CONTROL=1 runs no backfill. FAULT=restore and FAULT=replace try an old backup and a new identity in place of the cut; those held."""
from lib import *

COUNT, HIT, FAULT, PATIENCE = env("COUNT", 8), env("HIT", 3), env("FAULT", "cut"), env("PATIENCE", 320)


def body():
    peers = list(range(11, 11 + COUNT))
    node(8000, peers[:4], "--block-scale", "0.05", "--state-scale", "0.02", "--no-index", bits=env("BITS", 4), interval=env("INTERVAL", "2s"))
    for i in peers:
        peer(i)
    joined(peers)
    bridge("--from", 7950)
    if not CONTROL:
        slow_backfill(1, 7949)
    time.sleep(20)
    hit = peers[-HIT:]
    if FAULT == "restore":
        for i in hit:
            stop("peer%d" % i)
            shutil.copytree("peer%d" % i, "backup%d" % i)
            peer(i)
            ready([i])
    time.sleep(80)
    settled = blocks("settled")
    if FAULT == "cut":
        for i in hit:
            cut(i)
        time.sleep(70)
        settled = blocks("settled")
        for i in hit:
            cut(i, False)
    else:
        count = bundle_copies(peers)
        settled = {n for n in settled if count[n] >= 8}
        kill(*names(hit))
        for i in hit:
            shutil.rmtree("peer%d" % i)
            if FAULT == "restore":
                os.rename("backup%d" % i, "peer%d" % i)
            peer(i)
    began = time.time()
    while True:
        count, took = bundle_copies(peers), time.time() - began
        short = sorted(n for n in settled if count[n] < 8)
        say("%3d s after: settled blocks by their copies %s; short: %s; %d blocks in all" % (took, spread(count, settled), short[:1] + short[-1:], len(count)))
        if not short:
            return False, "every settled block has 8 copies after %d s" % took
        if took > PATIENCE:
            return True, "%d s after, %d settled blocks are under 8 copies. status finds block %d on %d hosts. A peer that lacks it says: %s" % (took, len(short), short[0], len(holders(short[0])), health(hit[0]))
        time.sleep(20)


main(body)
