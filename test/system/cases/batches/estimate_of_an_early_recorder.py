#!/usr/bin/env python3
"""A call logs its gas first of all, makes an inner call that runs out of its 2,300 gas (as a failed send does), and computes for 2.6 million.
Its estimate must be near what it uses, not all its gas. CONTROL=1: the inner call succeeds."""
from lib import *
a, b = "0x" + "c0" * 20, "0x" + "c1" * 20
WORK = " 30000 l: DUP1 0 MSTORE 64 0 KECCAK 32 MSTORE 1 SWAP1 SUB DUP1 @l JUMPI POP "
CODES = {a: f"GAS 0 MSTORE 0 32 0 LOG1 0 0 0 0 0 {b} 2300 CALL POP" + WORK, b: "0x80 0x40 MSTORE" + ("" if CONTROL else " 1 1 SSTORE")}


def run():
    net = devnet(peers=5, blocks=2)
    settle(net)
    overrides = {k: {"code": "0x" + asm(v).hex()} for k, v in CODES.items()}
    gas = int(call(gateway(net)[1], "eth_estimateGas", {"to": a}, "latest", overrides), 16)
    verdict(int(gas > 3_000_000), f"the estimate is {gas}, for a call that uses under 2.7 million")


main(run)
