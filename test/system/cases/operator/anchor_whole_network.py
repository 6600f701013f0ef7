#!/usr/bin/env python3
"""Upgrades a loaded network from $TRACEWELL_OLD, the fifth release, and then anchors its identities by operating.md.

The chain grows throughout, and a reader asks the gateway. After each step new clients trace every stored block, with each
root file that is in use. At the end the peers that never anchored are killed, as are the node and the bridge.
It takes the variables of upgrade_whole_network.py, with 40 peers by default, and has the same exit codes.
"""
import hashlib, os, sys

sys.dont_write_bytecode = True
os.environ.setdefault("PEERS", "40")
os.environ.setdefault("BLOCKS", "40")
import upgrade_whole_network as u  # noqa: E402
from upgrade_whole_network import *  # noqa: E402

AT_ONCE = 8
STRAGGLERS = PEERS[-(len(PEERS) // 8):]  # they keep the old root file
WILLING = [i for i in PEERS if i not in STRAGGLERS]


def is_anchored(i):
    """Works the rule out from docs/protocol/routing.md."""
    code, text = get("127.0.0.%d:7848/status" % i)
    position = hashlib.sha256(b"tracewell position" + bytes(10) + bytes([255, 255, 127, 0, 0, i])).hexdigest()
    return code == 200 and json.loads(text)["id"][:4] == position[:4] and json.loads(text)["state"] == "serving"


def sweep(when, *clients):
    """Has new clients trace every stored block. Each client is a program and a root file, and they take turns."""
    def trace(n):
        program, root = clients[n % len(clients)]
        r = run(program, "trace", "--root", root, "--state", tempfile.mkdtemp(dir="."), "--json", n)
        if r.returncode or json.loads(r.stdout) != archive(*block_trace(n)):
            fault("%s, block %d with %s: %s" % (when, n, root, r.stderr.strip() or "a WRONG trace"))
    last = reached("stored")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(trace, range(1, last + 1)))
    say("%s: asked for all %d blocks" % (when, last))


def restart_peers(when, *clients):
    for first in range(0, len(WILLING), AT_ONCE):
        some = WILLING[first:first + AT_ONCE]
        stop(*("peer%d" % i for i in some))
        for i in some:
            peer(i, NEW)
        wait("peers %s to anchor" % some, lambda: all(map(is_anchored, some)))
        sweep("%s, %d peers" % (when, first + len(some)), *clients)


def anchor():
    say(must(NEW, "anchor", "--root", "root.json").strip())
    shutil.copy("root.json", "lenient.json")
    early = run(NEW, "anchor", "--root", "root.json")
    if early.returncode != 1 or open("root.json").read() != open("lenient.json").read():
        fault("the rule was enforced before the peers had anchored: " + early.stdout)
    refusal = run(OLD, "trace", "--root", "root.json", "--state", "client", 1)
    if refusal.returncode != 1 or "it has version 2" not in refusal.stderr:
        fault("the old program does not name the root file's version: " + refusal.stderr)
    restart_peers("anchoring", (NEW, "root.json"), (OLD, "before.json"))

    say(must(NEW, "anchor", "--root", "root.json").strip())
    restart_peers("enforcing", (NEW, "root.json"), (NEW, "lenient.json"), (OLD, "before.json"))
    enforced = open("root.json").read()
    stop("bridge", "gateway", "node")
    node(NEW, True)
    bridge(NEW)
    gateway(NEW)
    if open("root.json").read() != enforced:
        fault("the node has changed the root file")
    must(NEW, "pin", "--root", "root.json", "--source", "http://127.0.0.1:8547")
    fields = json.load(open("root.json"))
    if [fields.get(name) for name in ("version", "positions_per_host", "anchor_bits", "count_unanchored")] != [2, 1, 16, None]:
        fault("after a new pin the root file has %s" % fields)
    last = final() + 1
    wait("a new block to be settled", lambda: min(reached("settled"), reached("indexed")) >= last, 400)

    stop(*("peer%d" % i for i in STRAGGLERS), hard=True)
    u.PEERS = WILLING
    sweep("without the unanchored peers", (NEW, "root.json"))
    for i in WILLING:
        if (changes := open("peer%d.log" % i).read().count("took a key")) != 1:
            fault("peer %d changed its key %d times" % (i, changes))
    return last


def trial():
    first = set_up(True)
    shutil.copy("root.json", "before.json")
    done, seen = threading.Event(), []
    reader = threading.Thread(target=keep_reading, args=(done, seen), daemon=True)
    reader.start()
    try:
        _, sent = upgrade(True)
        sweep("upgraded", (NEW, "root.json"), (OLD, "root.json"))
        last = anchor()
        done.set()
        reader.join()
        check(last, [first] + sent, seen)
    except Failed as e:
        fault(str(e))


u.trial = trial
sys.exit(main())
