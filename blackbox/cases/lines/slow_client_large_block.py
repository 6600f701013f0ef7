#!/usr/bin/env python3
"""A client on a slow line is refused a transaction that reads much code, in five times the time that its line needs, though every holder is sound.

The line has 1 Mbit/s down (KBIT) and buffers 0.3 s (QUEUE). The transaction reads 3.2 MB of code (MB), which the line carries in 26 s.
The client asks holder after holder for the same long part, and they all share its line. CONTROL=1 lets it reach only one holder.
"""
import re
from twlib import *

KBIT, QUEUE, SIZE = int(os.environ.get("KBIT", 1000)), float(os.environ.get("QUEUE", .3)), float(os.environ.get("MB", 3.2)) * 1e6
CLIENT, TIMEOUT = "127.0.3.1", int(os.environ.get("PATIENCE", 150))


def scenario(net):
    net.wan(1, 0, step=.01, queue=QUEUE, down={CLIENT: KBIT * 125})
    net.node(1, 8, scale=.05)
    block, hashes = net.code_block(net.contracts(int(SIZE // 24576)))
    net.archive("larchain_mine", 128)
    for _ in range(8):
        net.peer()
    time.sleep(5)
    assert net.bridge(0, ["--from", str(block), "--to", str(block)]).p.wait(120) == 0
    time.sleep(15)
    assert net.trace(hashes[-1], "fast", ip="127.0.3.2")[0] == "ok"
    if CONTROL:
        net.cut("one holder", [([CLIENT], [p.ip for p in net.peers[1:]])])
    sh("nft -f -", "table ip count {\nchain in {\ntype filter hook input priority 0;\nmeta l4proto udp ip daddr %s counter\n}\n}\n" % CLIENT)
    began = time.time()
    r = net.run("trace", "--json", "--state", net.path("slow"), "--timeout", "%ds" % TIMEOUT, hashes[-1], ip=CLIENT, timeout=TIMEOUT + 30)
    came = int(re.search(r"bytes (\d+)", subprocess.run("nft list table ip count", shell=True, capture_output=True, text=True).stdout)[1])
    return r.returncode != 0, "after %d s, %.1f MB have come for %.1f MB of code: %s" % (time.time() - began, came / 1e6, SIZE / 1e6, r.stderr.decode().strip() or "traced")


main(scenario)
