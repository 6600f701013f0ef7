#!/usr/bin/env python3
"""A contract logs the gas left, computes, and calls another with `gasleft() - gasleft() / 64`.
MODE=high: it computes for 5.2 million gas, and a gateway must answer. MODE=js: for 1.8 million, and the package in Node must answer.
CONTROL=1: it passes on `gasleft()`."""
from lib import *
OPS["DIV"] = 4
IN_JS = os.environ.get("MODE") == "js"


def run():
    net, to, loops = devnet(peers=5, blocks=2), "0x" + "c0" * 20, 20000 if IN_JS else 60000
    settle(net)
    code = asm(f"GAS 0 0 LOG1 {loops} l: DUP1 0 MSTORE 64 0 KECCAK 32 MSTORE 1 SWAP1 SUB DUP1 @l JUMPI 0 0 0 0 0 0xbeef " + ("GAS" if CONTROL else "64 GAS DIV GAS SUB") + " CALL")
    question = "eth_estimateGas", {"to": to}, "latest", {to: {"code": "0x" + code.hex()}}
    reply = JS(net["root"], gateways=[net["rpc"]]).request(*question) if IN_JS else rpc(net["rpc"], *question)
    verdict(int("error" in reply), f"a call of about {87 * loops} gas is estimated at {brief(reply)}")


main(run, js=IN_JS)
