#!/usr/bin/env python3
"""A folder of the second release ($TRACEWELL_OLD) holds a part of the shards, as in any network of over 8 peers. It lacks one file of bundles, and still has that
shard's locators, but no locator of the lost blocks. It is their last holder, is upgraded, and retires.
CONTROL=1 takes away a file of whose blocks it has a locator."""
from lib import *


def body():
    old, new, N = list(range(11, 35)), list(range(41, 47)), 100
    node(N, [11, 41], "--block-scale", "0.02", "--state-scale", "0.02", bits=7, program=OLD)
    for i in old:
        peer(i, "--no-mirrors", program=OLD) if "no-mirrors" in sh(OLD + " peer --help") else peer(i, program=OLD)
    time.sleep(20)
    publish(1, N, program=OLD)
    stop("node", *names(old))
    located, files = {b for k, b, _ in items("peer11") if k == "locators"}, []
    for f in sorted(glob.glob("peer11/bundles-*.data")):
        if glob.glob("peer11/locators-%s*.data" % f[15:21]) and len(glob.glob(f[:21] + "*")) == 1:
            files.append((f, {fr[2] for fr in frames(f)}))
    say(len(files), "files of bundles beside locators; without a locator of any of their blocks:", sum(not b & located for _, b in files))
    path, blocks = next((f, sorted(b)) for f, b in files if b and bool(b & located) == CONTROL)
    sh("mkdir away; mv %s away" % path)
    say(path, blocks, "left:", glob.glob("peer11/*-%s*" % path[15:21]))
    for i in new + [11]:
        peer(i)
    ready([11])
    say(health(11))
    r = start("retire", "retire", "--data", "peer11")
    wait("", lambda: r.poll() is not None, 400, must=False)  # with no file of hosts, it may give them 5 minutes
    lost = refused(blocks)
    say(health(11), log("retire", 2))
    return r.poll() == 0 and lost > 0, "retire gave %s, and %d of blocks %s are refused" % (r.poll(), lost, blocks)


main(body)
