#!/usr/bin/env python3
"""A stopped devnet is backed up, used further, and restored by unpacking the backup over its folder. It is then used again,
after following its advice if it does not start.
CONTROL=1 removes the folder before unpacking."""
from lib import *
FLAGS = ["--peers", 8, "--blocks", 10, "--block-interval", 0]
def up():
    m = devnet(*FLAGS, seconds=200)
    if not m: raise Setup(log("devnet"))
    return m, port_of(m["archive_rpc"]), port_of(m["rpc"])
def use(a, value):
    acc = rpc("eth_accounts", port=a)
    h = rpc("eth_sendTransaction", {"from": acc[0], "to": acc[1], "value": hex(value)}, port=a)
    rpc("larchain_mine", 135, port=a)
    last = int(rpc("eth_blockNumber", port=a), 16) - 128
    ok = wait("", lambda: any(x <= 1 and last <= y for x, y in progress("net/bridge")["settled"]), 150, must=False)
    say("settled", ok, "indexed", indexed(last, "net/bridge", 60, must=False), progress("net/bridge"))
    return h, last, acc[1]
def body():
    up(); stop("devnet"); sh("tar cf backup.tar net")
    m, a, g = up(); first = use(a, 1); stop("devnet")
    if CONTROL: sh("rm -r net")
    sh("tar xf backup.tar")
    if devnet(*FLAGS, seconds=200):
        stop("devnet")
    elif CONTROL or "into an empty folder" not in log("devnet"):
        return True, "it does not start: " + log("devnet")[-200:]
    else:
        sh("rm -r net; tar xf backup.tar")
    m, a, g = up(); say("restored; gateway's latest", call("eth_blockNumber", port=g))
    h, last, who = use(a, 2)
    say("the first use's transaction:", str(trace(first[0], root="net/root.json"))[:300]); time.sleep(int(os.environ.get("LATER", 0)))
    bad = 0
    for q in [("eth_getBalance", who, hex(last)), ("debug_traceTransaction", h, {"tracer": "callTracer"})] + [("debug_traceBlockByNumber", hex(n), {"tracer": "callTracer"}) for n in (5, last - 7, last)]:
        want, got = rpc(*q, port=a), call(*q, port=g)
        if got.get("result") != want:
            bad += 1; say(q, "want %.80s got %.300s" % (want, got))
    say("new client", trace(h, root="net/root.json")); say(run("status", "--root", "net/root.json", "--check", "--grace", "5s"))
    say({get(p["http"][7:] + "/health") for p in m["peers"]}); print(log("net/logs/bridge"))
    return bad > 0, "%d of 5 answers differ" % bad
main(body)
