#!/usr/bin/env python3
"""Contracts that record the gas left still get 30 million. CONTROL=1: they record their caller."""
from lib import *
def run():
    net = devnet(blocks=2); a = net["archive_rpc"]; me = call(a, "eth_accounts")[0]
    send = lambda **tx: call(a, "eth_getTransactionReceipt", call(a, "eth_sendTransaction", {"from": me, **tx}))
    dep = lambda code: send(data=deployer(code))["contractAddress"]
    gas, log = "33" if CONTROL else "5a", "5f5260205fa000"
    cs = {"logs gasleft() / 1000": dep("6103e8" + gas + "04" + log), "logs it after a caught INVALID": dep("5f5f5f5f5f73" + dep("fe")[2:] + "5af150" + gas + log),
          "stores under keccak(gasleft())": dep(gas + "5f52600160205f205500")}
    call(a, "larchain_mine", 128); settle(net); high = 0
    for k, c in cs.items():
        e = int(call(net["rpc"], "eth_estimateGas", {"from": me, "to": c}), 16); high += e > 100000
        print(k, e, "; sent with 70,000:", send(to=c, gas=hex(70000))["status"])
    verdict(int(high > 0), f"{high} of 3 estimates are over 100,000")
main(run)
