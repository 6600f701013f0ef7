#!/usr/bin/env python3
"""A devnet has two backups, "clean" and "used". "clean" is restored into an empty folder and used otherwise. Then "used" is unpacked over
that newer folder. It starts, and its later blocks count as stored but are refused. CONTROL=1 empties the folder first.
"""
from lib import *
FLAGS = ["--peers", 5, "--blocks", 3, "--block-interval", 0]


def up():
    m = devnet(*FLAGS, seconds=200)
    if not m:
        raise Setup(log("devnet"))
    return port_of(m["archive_rpc"]), port_of(m["rpc"])


def use(a, value):
    acc = rpc("eth_accounts", port=a)
    h = rpc("eth_sendTransaction", {"from": acc[0], "to": acc[1], "value": hex(value)}, port=a)
    last = int(rpc("larchain_mine", 132, port=a), 16) - 128
    settled(1, last, "net/bridge", 200)
    return h, last


def body():
    up(); stop("devnet"); sh("tar cf clean.tar net")
    up(); stop("devnet"); sh("tar cf used.tar net")
    sh("rm -r net; tar xf clean.tar")
    use(up()[0], 1); stop("devnet")
    sh(("rm -r net; " if CONTROL else "") + "tar xf used.tar")
    try:
        a, g = up()
    except Setup as e:
        if "into an empty folder" in str(e):
            return False, "it is refused"
        raise
    h, last = use(a, 2)
    bad = 0
    for q in [("debug_traceTransaction", h)] + [("debug_traceBlockByNumber", hex(n)) for n in (2, last - 2, last)]:
        q += ({"tracer": "callTracer"},)
        got = call(*q, port=g)
        if got.get("result") != rpc(*q, port=a):
            bad += 1
            say(q[:2], str(got)[:260])
    return bad > 0, "it starts; %d of 4 settled traces fail" % bad


main(body)
