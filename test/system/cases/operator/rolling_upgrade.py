#!/usr/bin/env python3
"""A loaded network of $TRACEWELL_OLD, the last release, is upgraded by the changelog's steps while its chain grows.

Old and new clients must give the archive's traces while the peers are mixed. A peer dies meanwhile. In the end there is no bridge and no node."""
from lib import *

OLD, PEERS, BLOCKS = os.environ["TRACEWELL_OLD"], list(range(11, 25)), 120


def body():
    flags = [*network(PEERS), *KEYLESS]
    init_attesters(OLD)
    for i in ATTESTERS:
        attester(i, program=OLD)
    node(*flags, blocks=BLOCKS, program=OLD)
    for i in PEERS:
        peer(i, "--no-port-mapping", program=OLD)
    bridge(program=OLD)
    ready(PEERS)
    want, root = {}, open("root.json").read()

    def grow(blocks):
        """Returns the newest block once it is settled, and notes what the archive gives for one transaction of each."""
        known = max(want.values(), default=(0,))[0]
        last = tip() - 128 + blocks
        if blocks:
            rpc("larchain_mine", blocks)
        settled(1, last)
        for b in range(known + 1, last + 1):
            for h in hashes([b]):
                want[h] = b, rpc("debug_traceTransaction", h, {"tracer": "callTracer"})
        return last

    def fault(stage, *programs):
        for program in programs:
            with ThreadPoolExecutor(4) as pool:
                results = dict(zip(want, pool.map(lambda h: trace(h, program=program), want)))
            bad = {want[h][0]: r[2] for h, r in results.items() if r[0] != 0 or json.loads(r[1]) != want[h][1]}
            say("%s: %d of %d traces fail for the %s client" % (stage, len(bad), len(want), "old" if program else "new"))
            if bad:
                return "%s: %s" % (stage, str(bad)[:600])

    def upgrade(peers):
        for i in peers:
            stop(*names([i]))
            peer(i)
            ready([i])

    def upgrade_node():
        for i in ATTESTERS:
            stop("attester%d" % i)
            attester(i)
        stop("node")
        node(*flags, blocks=BLOCKS)

    def upgrade_bridge():
        stop("bridge")
        bridge()

    grow(0)
    for stage, step in (
        ("a third of the peers", lambda: upgrade(PEERS[:5])),
        ("half of the peers, less a dead one, and the node", lambda: (upgrade(PEERS[5:7]), kill(*names([PEERS.pop()])), upgrade_node())),
        ("most peers", lambda: upgrade(PEERS[7:10])),
        ("all peers, and the bridge", lambda: (upgrade(PEERS[10:]), upgrade_bridge())),
    ):
        step()
        grow(10)
        if why := fault(stage, OLD, None):
            return True, why
    last = grow(10)
    stop("bridge", "node", *("attester%d" % i for i in ATTESTERS))
    if why := fault("all, with no bridge", None):
        return True, why
    if lost := sweep([str(b) for b in range(1, last + 1)]):
        return True, "blocks are refused: %s" % str(lost)[:600]
    if open("root.json").read() != root:
        return True, "the root file has changed"
    healthy = wait("status --check", lambda: check()[0] == 0 or time.sleep(5), 300, must=False)
    return not healthy, "all %d blocks trace, and status says %s" % (last, check()[1])


main(body)
