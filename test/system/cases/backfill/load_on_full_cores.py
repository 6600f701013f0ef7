#!/usr/bin/env python3
"""Each core that this may use stands for a machine, with 20 peers and a bridge that loads a range of B blocks. SPIN busy loops slow each, and twice as many the first.
It prints how the load and repair go. The fault: the bridges have not stored everything after LIMIT seconds.

KILL=N kills a peer after N seconds. AFTER is how long it then waits for 8 copies of every bundle. Run it under taskset."""
from lib import *

CORES, B, LIMIT, KILL = sorted(os.sched_getaffinity(0)), env("B", 4000), env("LIMIT", 900), env("KILL", 0)
PEERS = list(range(11, 11 + 20 * len(CORES)))


def on(machine, run):
    os.sched_setaffinity(0, {CORES[machine % len(CORES)]})
    process = run()
    os.sched_setaffinity(0, CORES)
    return process


def seconds(name):
    return sum(map(int, open("/proc/%d/stat" % procs[name].pid).read().split(") ")[1].split()[11:13])) / 100


def body():
    node(B * len(CORES), PEERS[:4], "--block-scale", env("SCALE", "0.2"), "--state-scale", "0.02", "--no-index", bits=7)
    os.environ["GOMAXPROCS"] = "1"
    for i in PEERS:
        on(i, lambda: peer(i, "--no-mirrors"))
    joined(PEERS)
    bridges = ["bridge%d" % k for k in range(len(CORES))]
    for k, name in enumerate(bridges):
        on(k, lambda: bridge("--from", k * B + 1, "--to", (k + 1) * B, "--listen", ip(200 + k) + ":7847", "--no-index", name=name))
    for k, machine in enumerate([0, *range(len(CORES))] * env("SPIN", 0)):
        on(machine, lambda: start("spin%d" % k, "-c", "while :; do :; done", program="sh"))
    began, live, done, shown = time.time(), list(PEERS), None, 0
    while (took := time.time() - began) < (done + env("AFTER", 300) if done else LIMIT):
        if KILL and took > KILL and len(live) == len(PEERS):
            kill("peer%d" % live.pop())
        stored = sum(len(blocks("stored", name)) for name in bridges)
        done = done or stored == B * len(CORES) and took
        if took >= shown + 30 or done == took:
            shown, states = took, [status(i) for i in live]
            say("%4d s: %d stored; repair pulled %d items and %d MB; peers used %d CPU-s" % (
                took, stored, sum(s.get("items_pulled", 0) for s in states), sum(s.get("pulled_bytes", 0) for s in states) >> 20, sum(map(seconds, names(live)))))
            if done:
                counts = spread(bundle_copies(live), range(1, stored + 1))
                say("bundles by copies:", counts)
                if min(counts) >= 8:
                    return False, "stored after %d s, and on 8 hosts after %d s" % (done, took)
        time.sleep(2)
    return not done, "stored after %d s" % done if done else "%d of %d stored" % (stored, B * len(CORES))


main(body)
