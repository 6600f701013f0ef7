#!/usr/bin/env python3
"""An audit's 5 s include the auditor's own replay. So honest holders of a legal block of 290 million gas of hashing fail it.

CONTROL=1 gives that block a tenth of the gas."""
from lib import *


def body():
    peers = list(range(11, 16))
    node(1, peers[:3], "--block-scale", "0.02", "--state-scale", "0.02", "--no-index", bits=env("BITS", 1))
    burner = loop(env("CODE", "5f5f2050") * 50)
    rpc("larchain_mine", 40)
    began = time.time()
    receipts = send_block([{"to": burner, "gas": hex(2_900_000 if CONTROL else 29_500_000)}] * 10)
    block = int(receipts[0]["blockNumber"], 16)
    say("the node made block %d in %.1f s" % (block, time.time() - began))
    rpc("larchain_mine", 128)
    for i in peers:
        peer(i)
    joined(peers)
    publish(block - 33, block)
    say("settled; its bundle is in %d folders" % bundle_copies(peers)[block])
    time.sleep(30)
    say("trace:", timed_trace(receipts[-1]["transactionHash"]))
    began = time.time()
    found = holders(block)
    say("status --block finds", found, "in %.1f s" % (time.time() - began))
    say("failed audits by peer:", [status(i).get("audits_failed") for i in peers])
    return len(found) < 5, "status finds %d of 5 holders" % len(found)


main(body)
