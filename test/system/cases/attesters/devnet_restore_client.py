#!/usr/bin/env python3
"""A stopped devnet is backed up, used, replaced whole by its backup, and used again. The user's command line keeps its state folder throughout.
It must refuse the second history as conflicting_checkpoints, trace the blocks that both share, and ban nobody.
LONGER=n makes the second chain n blocks longer. CONTROL=1 clears that folder at the restore."""
from lib import *
FLAGS = ["--peers", 8, "--blocks", 10, "--block-interval", 0]
def up():
    m = devnet(*FLAGS, seconds=200)
    if not m: raise Setup(log("devnet"))
    return m, port_of(m["archive_rpc"]), port_of(m["rpc"])
def use(a, value):
    acc = rpc("eth_accounts", port=a)
    h = rpc("eth_sendTransaction", {"from": acc[0], "to": acc[1], "value": hex(value)}, port=a)
    rpc("larchain_mine", 135 + (value - 1) * int(os.environ.get("LONGER", 0)), port=a)
    last = int(rpc("eth_blockNumber", port=a), 16) - 128
    ok = wait("", lambda: any(x <= 1 and last <= y for x, y in progress("net/bridge")["settled"]), 150, must=False)
    say("settled", ok, "indexed", indexed(last, "net/bridge", 60, must=False), progress("net/bridge"))
    return h, last, acc[1]
def cli(t): return run("trace", "--root", "net/root.json", "--json", t)
def body():
    up(); stop("devnet"); sh("tar cf backup.tar net")
    m, a, g = up(); h = use(a, 1)[0]; say(cli(h)[0], cli(139)[0]); stop("devnet")
    sh("rm -r net; tar xf backup.tar")
    if CONTROL: sh("rm -r tracewell")
    m, a, g = up(); h = use(a, 2)[0]
    rs = [(t, cli(t)) for t in (h, h, 139, 5, 100, h)]
    for t, r in rs: say(t, r[0], r[2])
    right = [r[0] == 0 if CONTROL or t in (5, 100) else r[0] == 3 and "conflicting_checkpoints" in r[2] for t, r in rs]
    bans = glob.glob("tracewell/*/bans*")
    if not glob.glob("tracewell/*/*"): raise Setup("the client has no state folder there")
    return not all(right) or bool(bans), "exits %s, and the files of bans are %s" % ([r[0] for _, r in rs], bans)
main(body)
