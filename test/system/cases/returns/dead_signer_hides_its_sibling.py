#!/usr/bin/env python3
"""Six hosts have two peers each. Amid a backfill one peer on each host is killed, and the bridge and two hosts are cut off from the rest for 30 s.
When the bridge ends, each bundle should be with a live peer on 5 hosts at least.
CONTROL=1: the same kills, and no cut."""
from lib import *
import random
HOSTS, B = list(range(11, 17)), 400


def hosts_with(peers):
    held = collections.defaultdict(set)
    for i, k in peers:
        for path in glob.glob(f"p{i}-{k}/bundles-*.data"):
            for _, _, block, _ in frames(path):
                held[block].add(i)
    return [len(held[n]) for n in range(1, B + 1)]


def body():
    peers = [(i, k) for i in HOSTS for k in range(2)]
    node(B, HOSTS[-3:] + HOSTS[:1], "--block-scale", "0.05", "--state-scale", "0.02", bits=6)
    for i, k in peers:
        start(f"p{i}-{k}", "peer", "--root", "root.json", "--data", f"p{i}-{k}", "--listen", f"{ip(i)}:{7847 + 10 * k}",
              "--http", f"{ip(i)}:{7848 + 10 * k}", "--no-port-mapping", "--no-mirrors")
    joined(HOSTS)
    time.sleep(4)
    for line in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:5 htb rate 8mbit quantum 1500", "qdisc add dev lo parent 1:5 pfifo limit 60",
                 f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff match ip src {ip(5)} flowid 1:5"):
        sh("tc " + line)
    b = bridge("--from", 1, "--to", B, "--listen", ip(5) + ":7847")
    wait("the backfill", lambda: sum(n >= 3 for n in hosts_with(peers)) >= B / 2, 100, pause=0.05)
    dead, began = [(i, random.randrange(2)) for i in HOSTS], time.time()
    kill(*[f"p{i}-{k}" for i, k in dead])
    if not CONTROL:
        x, y = ("{%s}" % ",".join(map(ip, side)) for side in ([5] + HOSTS[:2], HOSTS[2:]))
        rules = f"table ip cut {{ chain i {{ type filter hook input priority 0;\nip saddr {x} ip daddr {y} drop\nip saddr {y} ip daddr {x} drop\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules)
        time.sleep(30)
        sh("nft delete table ip cut")
    if b.wait(130) != 0:
        raise Setup("the bridge failed")
    live = lambda: dict(sorted(collections.Counter(hosts_with(set(peers) - set(dead))).items()))
    took, at_end = time.time() - began, live()
    wait("repair", lambda: min(live()) == 6, 15, must=False)
    return min(at_end) < 5, f"the bridge ended after {took:.0f} s; bundles by live hosts: {at_end}, and up to 15 s later: {live()}"


main(body)
