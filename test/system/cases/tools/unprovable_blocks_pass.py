#!/usr/bin/env python3
"""The holders have lost one epoch's file of hashes, in a network that began inside that epoch.
status --check must pass only if their blocks are served.

CONTROL=1 leaves the files."""
from lib import *

PEERS, FIRST = list(range(11, 19)), 580


def store(last):
    rpc("larchain_mine", last + 128 - tip())
    bridge("--from", FIRST)
    settled(FIRST, last)
    wait("8 copies", lambda: all(status(i).get("bundles") == last + 1 - FIRST for i in PEERS), 200)
    stop("bridge")


def body():
    node(*network(PEERS), "--no-index", scale=TINY)
    for i in PEERS:
        peer(i, "--no-mirrors")
    store(620)
    store(2620)
    wait("the remnants to go", lambda: not sh("find . -name \"history.tip.*\""), 90)
    stop(*names(PEERS))
    if not CONTROL:
        sh("rm peer*/history.1")
    for i in PEERS:
        peer(i, "--no-mirrors")
    ready(PEERS)
    blocks = [580, 590, 600, 610, 620]
    sweep(blocks)  # so that the peers notice
    time.sleep(60)
    (code, found), refused = check(*if_known("--from", FIRST), *if_known("--no-index"), *if_known("--newest", 2620)), sweep(blocks)
    say(found, {health(i) for i in PEERS}, *list(refused.values())[:1])
    return code != (4 if refused else 0), "the check exited with %d, and %d of %d stored blocks are refused" % (code, len(refused), len(blocks))


main(body)
