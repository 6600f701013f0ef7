#!/usr/bin/env python3
"""Six hosts have two peers each. Amid a backfill by NB bridges (default 3 partners) one peer of each host is killed, so that some bundles that were on 6 hosts
keep one live copy. They should have 5 within 45 s. The fault: one is on under 5 after 90 s. CONTROL=1 kills them after the backfill has ended.
It shows in a fifth to a half of runs, and some give no verdict."""
from lib import *
import itertools
HOSTS, B, NB = list(range(11, 17)), 300, env("NB", 3)
PEERS = {(i, k) for i in HOSTS for k in range(2)}

def held():
    h = collections.defaultdict(set)
    for i, k in PEERS:
        for path in glob.glob(f"p{i}-{k}/bundles-*.data"):
            for _, _, block, _ in frames(path):
                h[block].add((i, k))
    return h

hosts = lambda ps: len({i for i, _ in ps})

def body():
    node(B, HOSTS[-3:] + HOSTS[:1], "--block-scale", "0.05", "--state-scale", "0.02", "--no-index", bits=6)
    for i, k in PEERS:
        start(f"p{i}-{k}", "peer", "--root", "root.json", "--data", f"p{i}-{k}", "--listen", f"{ip(i)}:{7847 + 10 * k}", "--http", f"{ip(i)}:{7848 + 10 * k}", "--no-port-mapping", "--no-mirrors")
    joined(HOSTS)
    time.sleep(4)
    sh("tc qdisc add dev lo root handle 1: htb")
    for n in range(100, 100 + NB):
        for l in (f"class add dev lo parent 1: classid 1:{n} htb rate 2mbit quantum 1500", f"qdisc add dev lo parent 1:{n} pfifo limit 40",
                  f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff match ip src {ip(n)} flowid 1:{n}"):
            sh("tc " + l)
    open("partners.txt", "w").write("".join(ip(100 + k) + ":7850\n" for k in range(NB)))
    bs = [start("b%d" % k, "bridge", "--root", "root.json", "--data", "b%d" % k, "--source", "http://127.0.0.1:8546", "--from", k * B // NB + 1, "--to", (k + 1) * B // NB,
                "--listen", ip(100 + k) + ":7850", *(["--partners", "partners.txt", "--self", k] if NB > 1 else [])) for k in range(NB)]
    ended = lambda: all(b.poll() is not None for b in bs)
    def best():
        h = [s for s in held().values() if hosts(s) == 6]
        n, dead = max((sum(len(s - d) == 1 for s in h), sorted(d)) for d in (set(zip(HOSTS, ks)) for ks in itertools.product((0, 1), repeat=6)))
        return len(h) >= env("AT", 25) and n and set(dead)
    if CONTROL:
        wait("the backfill", ended, 90)
    dead = wait("bundles that six deaths would leave with one copy", best, 1 if CONTROL else 40)
    running = not ended()
    kill(*["p%d-%d" % p for p in dead])
    began, last = time.time(), [n for n, s in held().items() if hosts(s) == 6 and len(s - dead) == 1]
    if not last:
        raise Setup("no last copy")
    while True:
        h, t = held(), time.time() - began
        live = dict(sorted(collections.Counter(hosts(h[n] - dead) for n in last).items()))
        say("%3d s: last copies by live hosts %s; bridges ended: %s" % (t, live, ended()))
        if min(live) >= 5 or t > 90:
            return min(live) < 5, "after %d s: %s (bridges ran at the kill: %s)" % (t, live, running)
        time.sleep(7.5)

main(body)
