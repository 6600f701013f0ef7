#!/usr/bin/env python3
"""One attester's disk is too small for the index. The chain is idle, so nothing is left to do. CONTROL=1 gives it a large disk."""
from lib import *
FLAGS = [*network([11]), *KEYLESS]
SCALE = ["--state-scale", "0.02"]
def used():
    sent = int([l for l in open("/proc/self/net/dev") if "lo:" in l][0].split(":")[1].split()[0])
    cpu = lambda n: sum(map(int, open("/proc/%d/stat" % procs[n].pid).read().split()[13:15])) / 100
    return sent / 1e6, cpu("attester1"), cpu("node")
def body():
    small_disk("attesters/attester-1", "size=100m" if CONTROL else "size=4m")
    init_attesters()
    for i in ATTESTERS: attester(i)
    node(*FLAGS, blocks=600, scale=SCALE)
    wait("the index", lambda: index_size() == 601 and attester_states()[1] == ("signing", 601)
         and (attester_status(1).get("index_advice") or attester_status(1).get("indexed_blocks") == 601), 150)
    time.sleep(5)
    for _ in range(2):
        before = used()
        time.sleep(15)
        mb, a, n = [y - x for x, y in zip(before, used())]
        say("in 15 s: %.1f MB from the node, %.1f s of the attester's CPU, %.1f of the node's" % (mb, a, n))
    say(attester_status(1))
    return mb > 5, "on an idle chain, the attester downloads %.1f Mbit/s" % (mb * 8 / 15)
main(body)
