#!/usr/bin/env python3
"""A contract stores the gas left, rounded down as g - g % 100. CONTROL=1 computes the same number as g / 100 * 100."""
from lib import *


def run():
    url, to = devnet(peers=5, blocks=2)["rpc"], address(0xc0de)
    code = "0x" + ("606460645a0402" if CONTROL else "5a606481069003") + "5f5500"
    got = [int(call(url, "eth_estimateGas", {"to": to, "data": "0x" + "01" * n}, "latest", {to: {"code": code}}), 16) for n in range(8)]
    verdict(int(max(got) > 45000), f"a write of 43,200 gas is estimated at {got}")


main(run)
