#!/usr/bin/env python3
"""A last holder whose line really is slow is rescued very late, and floods its line meanwhile, unless its owner has guessed --upload-limit.

Six peers store eight ordinary blocks. Five leave for good, nine empty ones join, and the last holder is now behind an uplink of
200 kbit/s (KBIT), which buffers 0.5 s (QUEUE). It never paces below 1 Mbit/s, so its replies overflow the line,
and are given up and begun again. The guarantees allow 45 s plus 2 minutes a MB, at half that speed.
CONTROL=1 has the same line, and gives the holder an --upload-limit just under it.
"""
from twlib import *

KBIT, QUEUE, N = int(os.environ.get("KBIT", 200)), float(os.environ.get("QUEUE", .5)), int(os.environ.get("N", 8))
SLOW = "127.0.30.1"


def scenario(net):
    net.wan(1, 0, step=.005, up={SLOW: KBIT * 125}, queue=QUEUE)
    net.node(N, 8, scale=1, shard_bits=1)
    old = [net.peer() for _ in range(6)]
    time.sleep(4)
    assert net.bridge(0, ["--to", str(N)]).p.wait(90) == 0
    holder, s = old[0], old[0].status()
    size = s["bundle_bytes"] + s["blob_bytes"] + s["locator_bytes"]
    assert s["bundles"] == N
    for p in old:
        p.stop(signal.SIGTERM)
    new = [net.peer() for _ in range(9)]
    holder.ip, holder.flags = SLOW, ["--upload-limit", "%dkbit/s" % (KBIT * .9)] if CONTROL else []
    holder.start()
    net.serving([holder], 120)
    began, allowed = time.time(), 45 + 45 + 120 * size / 1e6  # a peer sends no nudge for 45 s after a restart
    while time.time() - began < float(os.environ.get("PATIENCE", allowed + 30)):
        time.sleep(15)
        sent, has = holder.status()["sent_bytes"], sorted(p.status()["bundles"] for p in new)
        say("the holder has %.1f MB and has sent %.1f; the others have these numbers of blocks: %s" % (size / 1e6, sent / 1e6, has))
        if has[-4] == N:
            break
    return has[-4] < N, "after %d s (%d allowed) the new peers have %s of %d blocks, and the holder has sent %.1f MB" % (time.time() - began, allowed, has, N, sent / 1e6)


main(scenario)
