#!/usr/bin/env python3
"""An idle devnet is backed up while it runs, used further, stopped, and the backup is unpacked over it.
WAY=old: the backup is of a stopped devnet, and all runs before the restore are the fourth release's. CONTROL=1 empties the folder first.
"""
from lib import *
import lib
def sh(c): subprocess.run(c, shell=True, check=True)
def use(net, value):
    A = net["archive_rpc"]; acc = call(A, "eth_accounts")
    h = call(A, "eth_sendTransaction", {"from": acc[0], "to": acc[1], "value": hex(value)})
    call(A, "larchain_mine", 132); time.sleep(4); stored(net)
    return h
def f():
    new, old = lib.TW, os.environ.get("WAY") == "old"
    if old: lib.TW = os.environ["TRACEWELL_OLD"]
    net = devnet(peers=5, blocks=3); time.sleep(2)
    if old: stop(net["process"])
    sh("tar cf b.tar net || [ $? = 1 ]")
    if old: os.remove("net/devnet.json"); net = devnet(peers=5, blocks=3)
    use(net, 1); stop(net["process"]); lib.TW = new
    sh(("rm -r net; " if CONTROL else "") + "tar xf b.tar; rm -f net/devnet.json")
    try: net = devnet(peers=5, blocks=3)
    except RuntimeError as e: verdict(0 if "into an empty folder" in str(e) else 2, str(e)[-200:])
    h = use(net, 2); A = net["archive_rpc"]; last = int(call(A, "eth_blockNumber"), 16) - 128; bad = 0
    for q in [("debug_traceTransaction", h)] + [("debug_traceBlockByNumber", hex(n)) for n in (2, last - 2, last)]:
        q += ({"tracer": "callTracer"},); got = rpc(net["rpc"], *q)
        if got.get("result") != call(A, *q): bad += 1; print(q[:2], str(got)[:260])
    verdict(int(bad > 0), f"it starts; {bad} of 4 stored traces fail; " + str(json.load(open("net/bridge/progress.json"))))
main(f)
