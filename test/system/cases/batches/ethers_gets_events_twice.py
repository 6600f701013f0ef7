#!/usr/bin/env python3
"""ethers' provider.on(filter) delivers logs several times through the gateway. CONTROL=1: a proxy adds eth_newFilter, as geth has."""
from lib import *
WATCH = """import {ethers} from "ethers"; const seen = [];
new ethers.JsonRpcProvider(process.argv[2]).on({topics: [ethers.id("Transfer(address,address,uint256)")]}, (l) => seen.push(`${l.blockNumber}:${l.index}`));
setTimeout(() => (console.log(seen.length, new Set(seen).size), process.exit()), 30000);"""
def run():
    net = devnet(blocks=5, interval="2s"); url = G = net["rpc"]
    if CONTROL:
        f = {}; top = lambda: int(call(G, "eth_blockNumber"), 16)
        def one(r):
            if r["method"] == "eth_newFilter": f.update(filter=r["params"][0], at=top()); got = "0x1"
            elif r["method"] == "eth_getFilterChanges":
                at, f["at"] = f["at"], top()
                got = call(G, "eth_getLogs", {**f["filter"], "fromBlock": hex(at + 1), "toBlock": hex(f["at"])}) if f["at"] > at else []
            else: return post(G, r)
            return {"jsonrpc": "2.0", "id": r["id"], "result": got}
        url = Proxy(lambda r: ({}, json.dumps([one(x) for x in r] if isinstance(r, list) else one(r)).encode())).url
    open("w.mjs", "w").write(WATCH)
    got, distinct = map(int, subprocess.check_output(["node", "w.mjs", url]).split()); assert distinct
    verdict(int(got > distinct), f"{got} events were delivered for {distinct} logs")
main(run, npm=["ethers@6.17.0"])
