#!/usr/bin/env python3
"""A devnet of a release without an index ($TRACEWELL_OLD, the third) runs with --capacity 16MB. Upgraded, with the same options, it does not start.
CONTROL=1 uses 40MB."""
from lib import *

FLAGS = ["--peers", 5, "--blocks", 20, "--block-interval", 0, "--capacity", "40MB" if CONTROL else "16MB"]


def body():
    if not devnet(*FLAGS, program=os.environ["TRACEWELL_OLD"], seconds=150):
        raise Setup("the first start failed:\n" + log("devnet"))
    stop("devnet")
    if devnet(*FLAGS, seconds=300):
        return False, "the devnet carries on"
    return True, "it does not start again: %s" % [l for l in open("devnet.log") if l.startswith("tracewell:")]


main(body)
