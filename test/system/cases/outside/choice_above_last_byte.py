#!/usr/bin/env python3
"""A contract returns one of four values, gasleft() & 0x3000. CONTROL=1 makes the same choice as gasleft() >> 12 & 3."""
from lib import *


def run():
    url, to = devnet(peers=5, blocks=2)["rpc"], address(0xc0de)
    code = "0x" + ("5a600c1c600316" if CONTROL else "5a61300016") + "805f555f5260205ff3"
    ask = lambda method, **more: call(url, method, {"to": to, **more}, "latest", {to: {"code": code}})
    gas = ask("eth_estimateGas")
    got = [int(ask("eth_call", **more), 16) for more in ({"gas": gas}, {})]
    verdict(int(got[0] != got[1]), f"with its estimate of {int(gas, 16)} and with ample gas, it gives {got}")


main(run)
