#!/usr/bin/env python3
"""All 22 peers are stopped, and come back one by one within 38 s, while the chain grows. The fault: old blocks get new durable copies. CONTROL=1: none restarts."""
from lib import *
def body():
    ps = list(range(11, 33)); node(*network(ps[:5]), blocks=40, interval="3s")
    for i in ps: peer(i, "--no-mirrors")
    time.sleep(10); bridge(); settled(1, 40)
    copies = lambda: sum(len(json.loads(run("status", "--root", "root.json", "--block", b, "--json")[1])["holders"]) for b in range(1, 17))
    earlier, before = None, copies()
    while before != earlier: time.sleep(45); earlier, before = before, copies()  # spare copies come in spare time
    if not CONTROL:
        stop(*names(ps))
        for i in ps: peer(i, "--no-mirrors"); time.sleep(38 / len(ps))
    time.sleep(60); after = copies()
    return after > before, "from %d copies of 16 blocks to %d" % (before, after)
main(body)
