#!/usr/bin/env python3
"""A peer is killed again and again while it merges the files that $TRACEWELL_OLD has left. It must keep every item.

So must a second, whose disk fills meanwhile, and a third, over whose merged folder the old one is copied. Each runs alone, so no repair hides a loss."""
import glob, random

from lib import *

PEERS, BLOCKS, KILLS = range(11, 16), 200, 4


def frames(folder):
    """Each item's kind and bytes, as docs/storage.md describes them."""
    found = set()
    for path in glob.glob(folder + "/[bl][uo]*.data"):
        with open(path, "rb") as file:
            while len(head := file.read(8)) == 8 and (size := int.from_bytes(head[4:], "big")) > 8:
                found.add((os.path.basename(path)[0], head + file.read(size - 8)))
    return found


def items(i):
    s = wait("the peer", lambda: status(i).get("bundles") and status(i))
    return s["bundles"], s["locators"]


def kill_amid_moves(i, meanwhile=lambda: None):
    """Returns how often it has killed the peer: each time soon after a move has begun, or has begun to remove files."""
    folder = "peer%d" % i
    for kills in range(KILLS):
        before = {name for name in os.listdir(folder) if name.startswith(("bundles", "locators"))}
        peer(i)

        def moving():
            now = set(os.listdir(folder))
            return any(name.endswith(".data") for name in before - now) if kills % 2 else any(name.endswith(".data.tmp") for name in now - before)
        end = time.time() + 25
        while not moving():
            time.sleep(0.002)
            if time.time() > end:
                kill(folder)
                return kills
        meanwhile()
        time.sleep(random.uniform(0, 0.02 if kills % 2 else 0.2))
        kill(folder)
    return KILLS


def body():
    import lib
    lib.TW = OLD or sys.exit("set TRACEWELL_OLD")
    node(BLOCKS, PEERS, "--block-scale", "0.3", "--state-scale", "0.05", bits=16)
    for i in PEERS:
        peer(i)
    if run("bridge", "--root", "root.json", "--data", "bridge", "--source", "http://127.0.0.1:8546", "--to", BLOCKS)[0]:
        raise Setup("the bridge failed")
    counts = {i: items(i) for i in PEERS}
    kill(*list(procs))
    lib.TW, had = TW, {i: frames("peer%d" % i) for i in PEERS[:3]}
    for i in 12, 13:
        shutil.copytree("peer%d" % i, "backup%d" % i, ignore=shutil.ignore_patterns("*.sock", "control"))
    subprocess.run("mount -t tmpfs -o size=300m tmpfs peer12 && cp -a backup12/. peer12", shell=True, check=True)
    mounts.append(os.path.abspath("peer12"))
    filler = tempfile.TemporaryFile(dir="peer12")
    kills = [kill_amid_moves(11), kill_amid_moves(12, lambda: subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)), kill_amid_moves(13)]
    filler.close()
    shutil.copytree("backup13", "peer13", dirs_exist_ok=True)
    if 0 in kills:
        raise Setup("a peer began no move")
    wrong = []
    for i in PEERS[:3]:
        folder = "peer%d" % i
        peer(i)
        merged = wait("", lambda: len(os.listdir(folder)) < 2000, 60, must=False)
        count = items(i)
        stop(folder)
        lost = len(had[i] - frames(folder))
        say(folder, "had", counts[i], "and has", count, "in", len(os.listdir(folder)), "files; frames lost:", lost)
        wrong += [folder] * (not merged or count != counts[i] or lost > 0)
    return wrong, "after %s kills, these are not whole and merged: %s" % (kills, wrong)


main(body)
