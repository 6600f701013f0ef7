#!/usr/bin/env python3
"""In a backfill, seven holders of a block die while all other disks are full. Seven minutes later there is room, and the rescue must go on.

CONTROL=1 makes room after two minutes."""
from lib import *

FULL_FOR, PATIENCE = 120 if CONTROL else 420, 300
RANGES = iter(range(301, 1900, 10))


def resize(i, size):
    subprocess.run(["mount", "-o", "remount,size=%d" % size, "peer%d" % i], check=True)


def backfill_for(seconds):
    """A bridge that can store nothing stops writing, so each 15 s another takes over, with blocks of its own."""
    for _ in range(seconds // 15):
        kill("backfill")
        shutil.rmtree("backfill", ignore_errors=True)
        first = next(RANGES)
        bridge("--from", first, "--to", first + 9, name="backfill")
        time.sleep(15)


def body():
    peers = list(range(11, 29))
    node(2000, peers[:12], "--block-scale", "0.05", "--state-scale", "0.02", "--no-index", bits=5)
    for i in peers:
        os.mkdir("peer%d" % i)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8G,mode=700", "tmpfs", "peer%d" % i], check=True)
        mounts.append(os.path.abspath("peer%d" % i))
        peer(i)
    joined(peers)
    publish(1, 300)
    settled = set(copies(names(peers)))
    backfill_for(60)
    count = copies(names(peers))
    bundle = min((it for it in settled if it[0] == "bundles"), key=lambda it: (count[it], it[1]))
    last, *dead = [i for i in peers if bundle in items("peer%d" % i)]
    peers = [i for i in peers if i not in dead]
    for i in set(peers) - {last}:
        resize(i, shutil.disk_usage("peer%d" % i).used)
    kill(*names(dead))
    backfill_for(FULL_FOR)
    say("room again: settled items by their copies", histogram(copies(names(peers)), settled))
    for i in peers:
        resize(i, 8 << 30)
    began = time.time()
    while True:
        backfill_for(15)
        count, took = copies(names(peers)), time.time() - began
        say("%3d s later: %s. Items in all: %d" % (took, histogram(count, settled), backfilled()))
        short = sorted((count[it], it[1]) for it in settled if it[0] == "bundles" and 0 < count[it] < 8)
        if not short:
            return False, "every settled block has 8 copies after %d s" % took
        if took > PATIENCE:
            return True, "%d s after room was made, %d of 300 settled blocks are under 8 copies. Block %d has %d" % (took, len(short), short[0][1], short[0][0])


main(body)
