#!/usr/bin/env python3
"""A drop during or after passing read errors must not delete contract code that sound bundles still need.

A nearly full peer is the last holder. Reads of ONE file fail with EIO for a while: that of its nearest shard's bundles. New peers copy its other shards,
so it drops one of those. The disk is sound again then, or after 200 s, and a peer that has held its drops back must now make one.
No byte on it was ever changed from outside.
With FILE=code the errors are in one of the 16 files of contracts instead, and every block is checked.
CONTROL=1 has the same errors, but so much capacity that nothing is dropped. CONTROL=1 ERRORS=0 has the drop and no errors."""
import glob
from concurrent.futures import ThreadPoolExecutor

from lib import *

FILE = os.environ.get("FILE", "bundles")
ERRORS = os.environ.get("ERRORS", "1") == "1"
CAPACITY = "400MB" if CONTROL and ERRORS else "40MB"


def trace(target, *flags):
    """Traces as a new client."""
    state = tempfile.mkdtemp(dir=".", prefix="client")
    try:
        return run("trace", "--root", "root.json", "--state", state, "--json", *flags, target)
    finally:
        shutil.rmtree(state, ignore_errors=True)


def sweep(blocks, *flags):
    """Returns the blocks that new clients are refused, each with the message."""
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(lambda b: trace(b, "--tracer", "noopTracer", *flags), blocks))
    return {b: r[2] for b, r in zip(blocks, results) if r[0] != 0}


def frames(pattern):
    """Yields (path, offset, block, name, body) for the frames of sound data files."""
    for path in sorted(glob.glob(pattern)):
        data, off = open(path, "rb").read(), 0
        while off + 50 <= len(data):
            size = int.from_bytes(data[off + 4:off + 8], "big")
            if size < 50:
                off += 1
                continue
            yield path, off, int.from_bytes(data[off + 8:off + 14], "big"), data[off + 14:off + 46], data[off + 50:off + size]
            off += size


def fail_reads(name, paths):
    """Makes every read of these files by a running process fail with EIO, until stop("strace")."""
    pid = procs[name].pid
    only = [a for p in paths for a in ("-P", os.path.abspath(p))]
    procs["strace"] = subprocess.Popen(["strace", "-f", "-qq", "-o", "strace.log", "-p", str(pid), *only, "-e", "trace=pread64,preadv2",
                                        "-e", "inject=preadv2:error=EAGAIN", "-e", "inject=pread64:error=EIO"])
    wait("strace", lambda: "TracerPid:\t0\n" not in open("/proc/%d/status" % pid).read(), 10)
    time.sleep(0.3)


def fill(i):
    """Publishes blocks until a peer has, or would have, under 2.5 MB left of 40. Returns the last block and its status."""
    last, step = 0, 100
    while step:
        publish(last + 1, last + step)
        last += step
        s = status(i)
        free = s["free_bytes"] - (s["capacity_bytes"] - 40e6) * (1 - 1 / 500)
        step = int((free - 1.5e6) / ((s["bundle_bytes"] + s["locator_bytes"] + s["blob_bytes"]) / last) * 0.7) if free > 2.5e6 else 0
    say("%d blocks are stored; %.1f MB free" % (last, s["free_bytes"] / 1e6))
    return last, s


def body():
    first, new = range(11, 16), range(16, 30)
    node(400, range(11, 30), "--no-index", bits=4)
    peer(11, "--capacity", CAPACITY)
    for i in first[1:]:
        peer(i)
    last, s = fill(11)
    stop("node", *names(first[1:]))
    time.sleep(1)
    nearest = glob.glob("peer11/bundles-%06x.*.data" % int(s["id"][0], 16))[0]
    bundles = {f[2]: (f[0], f[4]) for f in frames(nearest if FILE == "bundles" else "peer11/bundles-*.data")}
    code = lambda: {f[3] for f in frames("peer11/blobs-*.data")}
    uses = lambda names: [b for b in bundles if any(name in bundles[b][1][:8192] for name in names)]
    path = nearest if FILE == "bundles" else min(glob.glob("peer11/blobs-*.data"), key=lambda p: len(uses([f[3] for f in frames(p)])))
    blocks, before = sorted(bundles), code()
    say("the errors will be in", path)
    if ERRORS:
        fail_reads("peer11", [path])
    began = time.time()
    for i in new:
        peer(i)
    if CAPACITY == "40MB":
        dropped = lambda: status(11).get("shards_dropped")
        if not wait("", dropped, 200, must=False):
            stop("strace")
            wait("a shard to be dropped", dropped, 200)
        time.sleep(3)
    else:
        time.sleep(60)
    stop("strace")
    say("%d shards dropped; the disk is sound again after %d s" % (status(11)["shards_dropped"], time.time() - began))
    kept = b"".join(open(p, "rb").read() for p in {p for p, _ in bundles.values()} if os.path.exists(p))
    gone = [name for name in before - code() if name in kept]
    say("%d contracts are gone that sound bundles in its folder name" % len(gone))
    stop("peer11")
    for index in glob.glob("peer11/*.index"):  # as the manual allows. It lists the file again without waiting for a scrub
        os.remove(index)
    peer(11, "--capacity", CAPACITY)
    ready([11])
    refused = blocks
    for pause in (10, 40):
        time.sleep(pause)
        refused = sweep(list(refused), "--timeout", "3s")
        say("refused: %d of %d blocks" % (len(refused), len(blocks)), list(refused.values())[:1])
        if not refused:
            break
    dropped = sum(not os.path.exists(bundles[b][0]) for b in refused)
    return bool(refused), "%d of %d blocks are lost (%d with a shard that was dropped); %d contracts in use were deleted" % (len(refused), len(blocks), dropped, len(gone))


main(body)
