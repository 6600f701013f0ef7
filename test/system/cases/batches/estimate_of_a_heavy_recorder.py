#!/usr/bin/env python3
"""A contract logs the gas left, and then does 60,000 to 250,000 hashes (5 to 22 million gas). Estimates are refused. CONTROL=1: it logs the caller.
"""
from lib import *
def run():
    net = devnet(peers=5, blocks=2); settle(net); p, G = gateway(net); to, bad = "0x" + "c0" * 20, 0
    for n in (60000, 130000, 250000):
        code = asm(("CALLER" if CONTROL else "GAS") + f" 0 MSTORE 0 32 0 LOG1 {n} l: DUP1 0 MSTORE 64 0 KECCAK 32 MSTORE 1 SWAP1 SUB DUP1 @l JUMPI")
        began, cpu = time.time(), cpu_s(p.pid); r = rpc(G, "eth_estimateGas", {"to": to}, "latest", {to: {"code": "0x" + code.hex()}})
        print(n, "hashes:", brief(r, 60), "%.1f s, %.1f s of processor time" % (time.time() - began, cpu_s(p.pid) - cpu)); bad += "error" in r
    verdict(int(bad > 0), f"{bad} of 3 estimates were refused")
main(run)
