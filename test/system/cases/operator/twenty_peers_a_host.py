#!/usr/bin/env python3
"""A loaded network with 20 peers on each of 8 hosts is upgraded from $TRACEWELL_OLD, a release with no bound on a host's peers.

With no bridge, every block must stay traceable, and the four peers of each host that count must come to hold them all."""
from lib import *

OLD, HOSTS, BLOCKS = os.environ["TRACEWELL_OLD"], range(11, 19), 40
PEERS = [(host, 7847 + 2 * slot) for host in HOSTS for slot in range(20)]


def name(p):
    return "peer%d-%d" % p


def ask(p, path):
    return get("%s:%d/%s" % (ip(p[0]), p[1] + 1, path))


def start_all(program):
    for p in PEERS:
        start(name(p), "peer", "--root", "root.json", "--data", name(p), "--listen", "%s:%d" % (ip(p[0]), p[1]),
              "--http", "%s:%d" % (ip(p[0]), p[1] + 1), "--no-port-mapping", program=program)


def await_all():
    wait("peers to serve", lambda: all(ask(p, "ready")[0] == 200 for p in PEERS), 300)


def body():
    node(*network(HOSTS, bits=6), blocks=BLOCKS, program=OLD)
    start_all(OLD)
    time.sleep(30)  # they are ready only once a bridge has brought the history
    bridge(program=OLD)
    await_all()
    settled(1, BLOCKS, seconds=300)
    targets = hashes(range(1, BLOCKS + 1))
    want = [trace(t, program=OLD)[1] for t in targets]
    stop("bridge", "node", *map(name, PEERS))

    def wrong():
        return sum(trace(t)[:2] != (0, out) for t, out in zip(targets, want))

    start_all(TW)
    await_all()
    if n := wrong():
        return True, "%d of %d traces fail just after the upgrade" % (n, len(targets))
    say("all", len(targets), "traces are as before")
    time.sleep(150)
    past = [p for p in PEERS if "peers_per_host" in open(name(p) + ".log").read()]
    if len(past) != 16 * len(HOSTS):
        return True, "%d peers say that they are past the bound" % len(past)
    kill(*map(name, past))
    code, report = check("--no-index", "--newest", BLOCKS)  # that release placed no index, and no bridge runs
    say("status:", code, report)
    if n := wrong():
        return True, "%d traces fail without the peers past the bound" % n
    return code != 0, "the 32 peers that count hold every block" if code == 0 else "status --check fails"


main(body)
