#!/usr/bin/env python3
"""A last holder restarts with too little capacity, while a file is away or unreadable. New peers copy what they can, and it is
killed every few seconds while it drops shards. With the file back, every block must trace, and the folder must come within its capacity.

FILE is bundles or blobs. HARM is away, or eio: reads of the file fail, and the peer is not killed meanwhile. CONTROL=1 harms nothing."""
import glob, random
from lib import *

FILE, HARM, BLOCKS = os.environ.get("FILE", "bundles"), os.environ.get("HARM", "away"), 600
FIRST, NEW, CAPACITY = range(11, 16), range(16, 32), 40_000_000


def restart(sig=signal.SIGKILL):
    stop("peer11", sig=sig)
    peer(11, "--capacity", CAPACITY)
    wait("its start", lambda: status(11))


def body():
    node(*network([*FIRST, *NEW]), blocks=BLOCKS, scale=["--state-scale", "0.02"])
    for i in FIRST:
        peer(i)
    bridge("--to", BLOCKS).wait(300)
    wait("the last holder to have all", lambda: status(11).get("bundles", 0) >= BLOCKS)
    used, held = status(11)["used_bytes"], lambda: len(glob.glob("peer11/bundles-*.data"))
    if used < 1.2 * CAPACITY:
        raise Setup("it holds only %d bytes" % used)
    stop("node", *names(FIRST))
    path = min(glob.glob("peer11/%s-*.data" % FILE), key=os.path.getsize)
    if HARM == "away" and not CONTROL:
        os.rename(path, "away")
    restart()
    if HARM == "eio" and not CONTROL:
        procs["strace"] = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(procs["peer11"].pid), "-P", os.path.abspath(path),
                                            "-e", "trace=pread64,preadv2", "-e", "inject=preadv2:error=EAGAIN", "-e", "inject=pread64:error=EIO"])
    for i in NEW:
        peer(i)
    dice, end = random.Random(1), time.time() + 120
    while time.time() < end:
        time.sleep(dice.uniform(10, 40))
        if HARM == "away":
            restart()
    stop("strace")
    say("of %d MB, %d are left, in %d shards: %s" % (used / 1e6, status(11)["used_bytes"] / 1e6, held(), health(11)))
    if os.path.exists("away"):
        os.rename("away", path)
    refused = [str(b) for b in range(1, BLOCKS + 1)]
    for _ in range(6):
        time.sleep(10)
        if not (refused := list(sweep(refused, "--timeout", "5s"))):
            break
    within = wait("room", lambda: status(11)["used_bytes"] <= CAPACITY, 300, must=False)
    return bool(refused) or not within, "%d of %d blocks are refused, and the folder has %d MB" % (len(refused), BLOCKS, status(11)["used_bytes"] / 1e6)


main(body)
