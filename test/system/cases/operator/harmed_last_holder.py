#!/usr/bin/env python3
"""A last holder's files are harmed, and it retires. If it says that its folder can go, the others must trace every block.
If it waits, it gets its good files back, and must then retire with nothing lost.

FILES is a pattern, or several: bundles, locators, blobs, journal, roll, history, store (all but the identity and the history).
HARM is away, empty, half, zeros, bit or folder. WHEN is stopped, killed or running. CONTROL=1 harms nothing.
THEN=abandon gives the data up instead, and what the others lack must be just what the command lists. A journal that was away needs that.
FULL=1 leaves its device no room. With TRACEWELL_OLD, that program loads the network, so the start is an upgrade."""
import glob, re
from lib import *

FILES, HARM, WHEN, THEN = (os.environ.get(k, v) for k, v in (("FILES", "bundles"), ("HARM", "away"), ("WHEN", "stopped"), ("THEN", "")))
OLD, FULL = os.environ.get("TRACEWELL_OLD"), os.environ.get("FULL") == "1"
PEERS, BLOCKS = range(11, 17), 24
PATTERNS = {"bundles": "bundles-000001*.data", "locators": "locators-000001*.data", "blobs": "blobs-*.data", "journal": "journal.*",
            "roll": "roll.*", "history": "history.*", "store": "*.v[2-5]-*"}


def harm(path):
    size = os.path.getsize(path)
    if HARM in ("away", "folder"):
        os.remove(path)
        if HARM == "folder":
            os.mkdir(path)
        return
    with open(path, "r+b") as f:
        if HARM in ("empty", "half"):
            f.truncate(size // 2 * (HARM == "half"))
        elif HARM == "zeros":
            f.write(bytes(size))
        elif size:
            at = min(size // 2, 20 if "roll" in path else size)
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1]))


def retire(folder, *flags):
    """Returns what the command prints once it ends, or None if the peer has been waiting for its data for 10 s."""
    p, since = start("retire", "retire", "--data", folder, *flags), None
    for _ in range(900):
        if p.poll() is not None:
            if p.returncode:
                raise Setup("retire failed:\n" + log("retire") + "\n" + log(folder))
            return open("retire.log").read()
        held = not flags and re.search("waiting to retire.*data is missing", health(PEERS[0]))
        since = (since or time.time()) if held else None
        if since and time.time() - since > 10:
            return kill("retire")
        time.sleep(0.2)
    raise Setup("retire neither ends nor names missing data: " + health(PEERS[0]))


def body():
    last, others, folder = PEERS[0], PEERS[1:], names(PEERS)[0]
    node(*network(PEERS, 1), blocks=BLOCKS, program=OLD)
    if FULL:
        sh("mkdir -m 700 %s && mount -t tmpfs -o size=200m,mode=700 none %s" % (folder, folder))
        mounts.append(os.path.abspath(folder))
    for i in PEERS:
        peer(i, program=OLD)
    bridge("--to", BLOCKS, program=OLD).wait(150)
    wait("the last holder to have all", lambda: status(last).get("bundles", 0) >= BLOCKS)
    wait("its count of hosts", lambda: os.path.exists(folder + "/hosts"))  # without which it gives them 5 minutes
    stop(*names(others))
    stop(folder, sig=signal.SIGKILL if WHEN == "killed" else signal.SIGTERM)
    sh("rm " + " ".join(name + "/*.v[2-5]-*" for name in names(others)))
    shutil.copytree(folder, "good")
    files = [] if CONTROL else [f for kind in FILES.split(",") for f in glob.glob(folder + "/" + PATTERNS[kind])]
    if WHEN == "running":
        peer(last)
        wait("the last holder", lambda: status(last))
    for f in files:
        harm(f)
    if FULL:
        sh("cat /dev/zero > %s/filler || true" % folder)
    if WHEN != "running":
        peer(last)
    for i in others:
        peer(i)
    ready(others)
    wait("the last holder", lambda: status(last))
    said, story = retire(folder), "it retired"
    if said is None:
        say(health(last))
    if said is None and THEN == "abandon":
        said, story = retire(folder, "--abandon"), "it waited, and abandoned"
    elif said is None:
        stop(folder)
        sh("rm -f %s/filler" % folder)
        for f in files:
            if os.path.isdir(f):
                os.rmdir(f)
            shutil.copy("good/" + os.path.basename(f), f)
        peer(last)
        wait("the last holder", lambda: status(last))
        said, story = retire(folder), "it waited for its files"
    if said is None:
        return True, "with its good files back, it still waits: " + health(last)
    if "the peer's log lists" in said:
        said = re.search("gave up data.*", open(folder + ".log").read())[0].replace(";", "\n")
    say(said)
    lost = sorted(map(int, sweep([str(b) for b in range(1, BLOCKS + 1)], "--timeout", "5s")))
    named = re.search(r"bundles of blocks (.*)", said)
    spans = [list(map(int, re.findall(r"\d+", span))) for span in named[1].split(",")] if named else []
    if "in shards" not in said and lost != [b for span in spans for b in range(span[0], span[-1] + 1) if b]:
        return True, "%s, and these blocks are on no peer: %s" % (story, lost)
    unfound = hashes(b for b in range(1, BLOCKS + 1) if b not in lost)
    began = time.time()
    while unfound and time.time() - began < int(os.environ.get("REBUILD", 300)) and not THEN:
        unfound = list(sweep(unfound, "--timeout", "5s"))
    return bool(unfound) and not THEN, "%s; %d blocks are lost, and %d hashes not found after %d s" % (story, len(lost), len(unfound) * (not THEN), time.time() - began)


main(body)
