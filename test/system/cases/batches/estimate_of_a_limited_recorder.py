#!/usr/bin/env python3
"""A call logs its gas, computes for 1.9 million, and calls with a gas limit a contract that logs its own and does the same, four deep.
An idle gateway must give an estimate. CONTROL=1: nothing is logged but a constant."""
from lib import *
a, b, c, d = ("0x" + x * 20 for x in ("c0", "c1", "c2", "c3"))
LOG = (" 7" if CONTROL else " GAS") + " 0 MSTORE 0 32 0 LOG1 "
WORK = " 23000 l: DUP1 0 MSTORE 64 0 KECCAK 32 MSTORE 1 SWAP1 SUB DUP1 @l JUMPI POP "
CODES = {a: LOG + WORK + f"0 0 0 0 0 {b} 5000000 CALL", b: LOG + f"0 0 0 0 0 {c} 300000 CALL", c: LOG + f"0 0 0 0 0 {d} 20000 CALL", d: LOG}


def run():
    net = devnet(peers=5, blocks=2)
    settle(net)
    p, G = gateway(net)
    overrides, refused = {k: {"code": "0x" + asm(v).hex()} for k, v in CODES.items()}, 0
    call(G, "eth_call", {"to": a}, "latest", overrides)
    for _ in range(2):
        cpu = cpu_s(p.pid)
        r = rpc(G, "eth_estimateGas", {"to": a}, "latest", overrides)
        print(brief(r, 90), "after %.1f s of processor time" % (cpu_s(p.pid) - cpu), flush=True)
        refused += "error" in r
    verdict(int(refused > 0), f"{refused} of 2 estimates were refused")


main(run)
