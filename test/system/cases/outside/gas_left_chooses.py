#!/usr/bin/env python3
"""Estimates of contracts in which the gas left chooses a slot that is loaded, or one of a few values. CONTROL=1: the caller chooses."""
from lib import *


def run():
    url, to, gas = devnet(peers=5, blocks=2)["rpc"], address(0xc0de), "33" if CONTROL else "5a"
    ask = lambda method, code, **more: call(url, method, {"to": to, **more}, "latest", {to: {"code": "0x" + code}})
    marks = int(ask("eth_estimateGas", gas + "805460ff1916600117905500"), 16)  # seen[gasleft()] = true
    draws = "6004614e20" + gas + "04065f5260205ff3"  # return gasleft() / 20000 % 4
    drawn = [int(ask("eth_call", draws, **more), 16) for more in ({"gas": ask("eth_estimateGas", draws)}, {})]
    verdict(int(drawn[0] != drawn[1]), f"a write of 44,000 gas is estimated at {marks}; with its estimate and with ample gas, a call gives {drawn}")


main(run)
