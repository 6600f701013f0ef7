#!/usr/bin/env python3
"""A contract computes for 5 million gas, and then logs the gas left. Its estimate must be near that.
COMPUTED=1: it logs that gas less 100. CONTROL=1: it logs the caller."""
from lib import *


def run():
    net, to = devnet(peers=5, blocks=2), "0x" + "c0" * 20
    settle(net)
    code = asm("60000 l: DUP1 0 MSTORE 64 0 KECCAK 32 MSTORE 1 SWAP1 SUB DUP1 @l JUMPI " + ("CALLER" if CONTROL else "100 GAS SUB" if os.environ.get("COMPUTED") else "GAS") + " 0 0 LOG1")
    gas = int(call(net["rpc"], "eth_estimateGas", {"to": to}, "latest", {to: {"code": "0x" + code.hex()}}), 16)
    verdict(int(gas > 5_500_000), f"a call of 5.3 million gas is estimated at {gas}")


main(run)
