#!/usr/bin/env python3
"""A lone bridge backfills 20 peers, one a host. The holders of a bundle die for good while its block is not yet counted as stored, and at least 10 hosts stay up.
The fault: the bridge later counts the block as stored and settled, and exits with 0, though no live peer has it and its trace is refused.
CONTROL=1 spares one of the holders. It needs root, ip, nft and unshare, and takes about 90 s."""
from lib import *
PEERS, B = list(range(11, 31)), 300

def held():
    h = collections.defaultdict(set)
    for i in PEERS:
        for path in glob.glob(f"peer{i}/bundles-*.data"):
            for _, _, block, _ in frames(path):
                h[block].add(i)
    return h

def body():
    node(B, PEERS, "--block-scale", "0.05", "--state-scale", "0.02", "--no-index", bits=6)
    for i in PEERS:
        peer(i, "--no-mirrors")
    joined(PEERS)
    # Until the deaths, the bridge's long packets do not reach the smaller half of the key space. So the other half's bundles are settled before their blocks' last locators.
    halves = sorted(([ip(i) for i in PEERS if int(status(i)["id"], 16) >> 63 == half] for half in (0, 1)), key=len)
    sh("nft 'add table ip far; add chain ip far in { type filter hook input priority 0; }; add rule ip far in ip saddr %s ip daddr { %s } meta length gt 1000 drop'" % (ip(100), ", ".join(halves[0])))
    bs = [bridge("--from", 1, "--to", B, "--listen", ip(100) + ":7850", "--no-index")]
    said = blocks
    def early():
        h, stored = held(), said("stored")
        return [(n, h[n]) for n in h if 8 <= len(h[n]) <= 10 and n not in stored]
    wait("a bundle on 8 hosts", early, 60)
    time.sleep(1)
    block, holders = min(wait("an unstored bundle on 8 hosts", early, 10), key=lambda e: len(e[1]))
    dead = set(sorted(holders)[CONTROL:])
    kill(*names(dead))
    began = time.time()
    time.sleep(1)
    if block in said("stored") or not CONTROL and held()[block] - dead:
        raise Setup("the block was stored, or copied, before the deaths")
    sh("nft delete table ip far")
    say("killed %d of the %d holders of block %d, which is not yet stored" % (len(dead), len(holders), block))
    wait("the block to be stored", lambda: block in said("stored"), 200)
    stored = time.time() - began
    wait("the bridge's end", lambda: all(b.poll() is not None for b in bs), 200)
    ended, h = time.time() - began, held()
    none = sorted(n for n in said("settled") if not h[n] - dead)
    code = trace(block)
    say(log("bridge", 3))
    if os.environ.get("AGAIN") == "1":
        publish(1, B, "--no-index")
        say("after the same bridge has run again, the trace exits with", trace(block))
    codes = [b.returncode for b in bs]
    return not any(codes) and block in none and code == 3, "block %d counted as stored %d s after the deaths; the bridges exit with %s after %d s; %d settled blocks are on no live host; the trace exits with %d" % (
        block, stored, codes, ended, len(none), code)

main(body)
