#!/usr/bin/env python3
"""A last holder with an --upload-limit sends a block's code to several peers side by side, so none has the block in time.

One block reads 1 MB of code (MB). Its last holder has --upload-limit 100kbit/s (KBIT), and nine empty peers have room.
The guarantees allow 45 s plus 2 minutes a MB at that limit, and 45 s more are given for the holder's restart.
CONTROL=1 makes the block as large by call data, which comes in the one reply that the holder ranks and books.
"""
from twlib import *

KBIT, SIZE = int(os.environ.get("KBIT", 100)), int(float(os.environ.get("MB", 1)) * 1e6)


def scenario(net):
    net.wan(1, 0, step=.005)  # round trips of 12 to 42 ms
    net.node(1, 8, scale=.1, shard_bits=1)
    block, _ = net.data_block(SIZE) if CONTROL else net.code_block(net.contracts(SIZE // 24576))
    net.archive("larchain_mine", 128)
    old = [net.peer() for _ in range(6)]
    time.sleep(4)
    assert net.bridge(0, ["--from", str(block), "--to", str(block)]).p.wait(90) == 0
    holder, s = old[0], old[0].status()
    size = s["bundle_bytes"] + s["blob_bytes"] + s["locator_bytes"]
    assert s["bundles"] == 1
    for p in old:
        p.stop(signal.SIGTERM)
    new = [net.peer() for _ in range(9)]
    holder.flags = ["--upload-limit", "%dkbit/s" % KBIT]
    holder.start()
    net.serving([holder], 120)
    began, allowed = time.time(), 45 + 45 + 120 * size / 1e6 * 100 / KBIT
    while time.time() - began < float(os.environ.get("PATIENCE", allowed + 45)):
        time.sleep(15)
        sent, others = holder.status()["sent_bytes"], [p.status() for p in new]
        copies = 1 + sum(s["bundles"] for s in others)
        say("%d copies; the holder has %.1f MB and has sent %.1f; the others have fetched %s" % (
            copies, size / 1e6, sent / 1e6, sorted(round(s["received_bytes"] / 1e6, 1) for s in others)))
        if copies >= 5:
            break
    return copies < 5, "after %d s (%d allowed) there are %d copies, and the holder of %.1f MB has sent %.1f" % (time.time() - began, allowed, copies, size / 1e6, sent / 1e6)


main(scenario)
