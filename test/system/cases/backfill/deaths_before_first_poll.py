#!/usr/bin/env python3
"""Six hosts have two peers each. In a backfill's first seconds, before their partners have polled them, one peer of each host is killed, so that some bundles keep one live copy.
The fault: such a bundle is on under 5 hosts after 90 s. CONTROL=1 kills them 25 s into a longer backfill. Some runs give no verdict."""
from lib import *
import itertools
HOSTS, FIRST, B = list(range(11, 17)), env("FIRST", 40), 1000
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
    unanchored = ["--anchor-bits", 0] if "--anchor-bits" in run("larchain", "node", "--help")[1] else []  # so that both peers of a host count
    node(B, HOSTS[-3:] + HOSTS[:1], "--block-scale", "0.05", "--state-scale", "0.02", "--no-index", *unanchored, bits=6)
    for i, k in PEERS:
        start(f"p{i}-{k}", "peer", "--root", "root.json", "--data", f"p{i}-{k}", "--listen", f"{ip(i)}:{7847 + 10 * k}", "--http", f"{ip(i)}:{7848 + 10 * k}", "--no-port-mapping", "--no-mirrors")
    joined(HOSTS)
    time.sleep(4)
    bs = [bridge("--from", 1, "--to", FIRST, "--listen", ip(100) + ":7850")]
    ended = lambda: all(b.poll() is not None for b in bs)
    def best():
        h = [s for s in held().values() if hosts(s) == 6]
        n, dead = max((sum(len(s - d) == 1 for s in h), sorted(d)) for d in (set(zip(HOSTS, ks)) for ks in itertools.product((0, 1), repeat=6)))
        return len(h) >= env("AT", 25) and n and set(dead)
    wait("a write", held, 60, pause=0.02)
    say("the first write")
    time.sleep(env("AFTER", 25 * CONTROL))
    dead = wait("bundles that six deaths would leave with one copy", best, 40, pause=0.02)
    was = blocks("stored")
    kill(*["p%d-%d" % p for p in dead])
    sh("tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 1mbit quantum 1500")
    sh(f"tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff match ip src {ip(101)} flowid 1:1")
    bs.append(bridge("--from", FIRST + 1, "--to", B, "--listen", ip(101) + ":7850", name="rest"))  # slowly, so that the backfill outlasts the wait
    began, last = time.time(), [n for n, s in held().items() if hosts(s) == 6 and len(s - dead) == 1]
    if not last:
        raise Setup("no last copy")
    at_end, five = None, []
    while True:
        if at_end is None and ended():
            h, settled = held(), blocks("settled")
            at_end = "exits %s at %d s with settled blocks by live hosts %s" % ([b.poll() for b in bs], time.time() - began, dict(sorted(collections.Counter(hosts(h[n] - dead) for n in settled).items())))
        h, t = held(), time.time() - began
        live = dict(sorted(collections.Counter(hosts(h[n] - dead) for n in last).items()))
        if min(live) >= 5 and not five:
            five.append(int(t))
        say("%3d s: last copies by live hosts %s; bridges ended: %s" % (t, live, ended()))
        if min(live) >= 5 and (at_end or t > 60) or t > 90:
            return min(live) < 5, "five at %s; after %d s: %s (%d of them stored at the kill; %s)" % (five, t, live, len(was & set(last)), at_end)
        time.sleep(2)

main(body)
