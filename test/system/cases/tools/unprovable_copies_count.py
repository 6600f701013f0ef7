#!/usr/bin/env python3
"""Seven holders list some old blocks that they can no longer prove. The one peer that can must not retire on their word.

They were off while the chain grew, and restart with a newer pin. With FAULT=damage they stay up, and one byte of one bundle
goes bad on each. CONTROL=1 leaves out the newer pin, or the damage."""
import glob

from lib import *

FIRST, DAMAGE = 2, os.environ.get("FAULT") == "damage"
PEERS, VISITORS = list(range(11, 19)), list(range(21, 25))
ME, OTHERS, SCALE = PEERS[0], PEERS[1:], ["--state-scale", "0.05", "--block-scale", "0.2"]


def bundles(i):
    """Returns the file and offset of each block's bundle in a peer's folder."""
    found = {}
    for path in glob.glob("peer%d/bundles-*.data" % i):
        data, at = open(path, "rb").read(), 0
        while at + 50 <= len(data):
            found[int.from_bytes(data[at + 8:at + 14], "big")] = path, at
            at += max(int.from_bytes(data[at + 4:at + 8], "big"), 50)
    return found


def publish(last, *flags, root="root.json"):
    if bridge("--to", last, *flags, name="bridge%d" % last, root=root).wait(400):
        raise Setup("the bridge failed:\n" + log("bridge%d" % last))


def body():
    root, flags = "root.json", [*KEYLESS, *network(PEERS, 1), "--no-index"]
    init_attesters()
    for i in ATTESTERS:
        attester(i, scale=SCALE)
    node(*flags, blocks=FIRST, scale=SCALE)
    for i in PEERS:
        peer(i)
    publish(FIRST)
    ready(PEERS, 150)
    wait("eight to hold all", lambda: all(len(bundles(i)) == FIRST for i in PEERS))
    if not DAMAGE:
        stop(*names(OTHERS))
        for i in VISITORS:  # so that the chain goes on, and the one peer sees the epoch close
            peer(i)
    grow(FIRST + 600)
    publish(600, "--from", 600)
    wait("the first epoch's hashes", lambda: os.path.exists("peer%d/history.0" % ME), 60)
    grow(FIRST + 1030)
    if not DAMAGE:
        if not CONTROL:
            root = shutil.copy(root, "renewed.json")
            run("pin", "--root", root, "--source", FEED)
        stop(*names(VISITORS))
        for i in OTHERS:
            peer(i, root=root)
        pin = json.load(open(root))["pin"]["size"]
        if not CONTROL and pin < 1024:
            raise Setup("the new pin has only %d blocks" % pin)
    publish(FIRST + 1030, "--from", FIRST + 1, root=root)
    kill("node")
    ready(PEERS, 150)
    time.sleep(20)
    # No client reads the old blocks meanwhile: a read would make the seven look for the hashes that they lack.
    say("peers with the hashes of the first epoch:", [i for i in PEERS if os.path.exists("peer%d/history.0" % i)])
    for i in OTHERS if DAMAGE and not CONTROL else ():
        path, at = bundles(i)[1]
        with open(path, "r+b") as f:
            os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at + 70)[0] ^ 1]), at + 70)
    command = start("retire", "retire", "--data", "peer%d" % ME)
    if not wait("", lambda: command.poll() is not None, 240, must=False):
        return False, "the peer has not retired, and keeps its data"
    if command.returncode:
        raise Setup("retire failed:\n" + log("retire"))
    procs["peer%d" % ME].wait()
    refused = lambda root: set(sweep(range(1, FIRST + 1), root=root))
    time.sleep(5)
    if lost := refused(root):
        time.sleep(45)
        lost = refused(root)
    if trace(600, root=root)[0]:
        raise Setup("the network serves nothing")
    if not lost:
        return False, "every old block traces without the retired peer"
    os.remove("peer%d/retire" % ME)
    peer(ME)
    ready([ME], 150)
    time.sleep(20)
    if refused("root.json") >= lost:
        raise Setup("the retired peer could not serve them either")
    return True, "retire exited with 0, and then blocks were refused which its folder could serve: %s" % sorted(lost)


main(body)
