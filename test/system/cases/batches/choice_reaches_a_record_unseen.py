#!/usr/bin/env python3
"""The gas left makes a choice among 3 or 30, which joins a record of the gas left by something other than two-word arithmetic.
With its estimate the call must choose as with ample gas. CONTROL=1: ADD joins them."""
from lib import *
OPS.update(DIV=4, ADDMOD=8, NOT=0x19, SHL=0x1b, OR=0x17)
RETURN = " 0 MSTORE 32 0 RETURN"
CASES = {"add": "1000000 GAS DIV 40 SHL GAS ADD" + RETURN} if CONTROL else {
    "table": " ".join(f"GAS {(i + 1) << 40} OR {32 * i} MSTORE" for i in range(3)) + " 10000000 GAS DIV 32 MUL MLOAD" + RETURN,
    "codecopy": "GAS 0 MSTORE 1 10000000 GAS DIV 0 CODECOPY 32 0 RETURN",
    "modulus": "1000000 GAS DIV 40 SHL 0 NOT SUB GAS NOT 0 ADDMOD" + RETURN}


def run():
    net, to, lost = devnet(peers=5, blocks=2), "0x" + "c0" * 20, []
    settle(net)
    for name, text in CASES.items():
        ask = lambda method, **more: call(net["rpc"], method, {"to": to, **more}, "latest", {to: {"code": "0x" + asm(text).hex()}})
        gas = ask("eth_estimateGas")
        ample, estimated = (int(ask("eth_call", **more), 16) >> 40 for more in ({}, {"gas": gas}))
        print(f"{name}: estimate {int(gas, 16)}, choice {ample:#x} with ample gas and {estimated:#x} with it")
        lost += [name] * (ample != estimated)
    verdict(int(bool(lost)), f"choices lost: {lost}")


main(run)
