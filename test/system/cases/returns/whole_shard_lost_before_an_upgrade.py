#!/usr/bin/env python3
"""Peers of the second release ($TRACEWELL_OLD) store blocks 10 to 60. All lose every file of the newest block's shard, and are upgraded.
One must not retire until it is given --abandon, which must list that block. CONTROL=1 loses nothing, and the peer must then retire by itself."""
from lib import *


def body():
    peers = list(range(11, 21))
    node(70, [11, 12], "--block-scale", "0.1", "--state-scale", "0.02", bits=7, program=OLD)
    for i in peers:
        peer(i, program=OLD)
    time.sleep(20)
    publish(10, 60, program=OLD)
    stop("node", *names(peers))
    path = next(f for f in sorted(glob.glob("peer*/bundles-*.data")) if 60 in {block for _, _, block, _ in frames(f)})
    holder = int(path[4:6])
    if not CONTROL:
        sh("rm peer*/*-%s.*" % path[15:21])
    for i in peers:
        peer(i)
    ready(peers)
    r = start("retire", "retire", "--data", "peer%d" % holder)
    wait("", lambda: r.poll() is not None, 400, must=False)  # with no file of hosts, it may give them 5 minutes
    say(log("retire", 2))
    if CONTROL or r.poll() is not None:
        return (r.poll() == 0) != CONTROL, "retire gave %s" % r.poll()
    stop("retire")
    code, out, err = run("retire", "--data", "peer%d" % holder, "--abandon")
    return code != 0 or not re.search(r"gave up:\n.* 60\n", out), "it waited, and --abandon gave %d: %r" % (code, out)


main(body)
