#!/usr/bin/env python3
"""The folder above an attester's is moved aside, restored and put back. It starts unasked.
CONTROL=1 moves the attester's own."""
from lib import *
import re


def run_on(folder, *flags):
    p = start("attester1", "attester", "run", "--data", folder, "--source", FEED, "--http", "127.0.0.1:7851", *SMALL[:2], *flags)
    wait("the attester", lambda: p.poll() is not None or attester_status(1))
    return p.poll() is None


def body():
    A = "attesters/attester-1"
    init_attesters()
    for i in ATTESTERS:
        attester(i)
    node(*KEYLESS, *network([11]))
    wait("a signature", lambda: attester_status(1).get("checked_blocks") == 41)
    stop("attester1")
    stop("attester2", "attester3", "attester4")
    sh("mv attesters/attester-[234] .; mv attesters one; mkdir attesters; mv attester-[234] attesters")
    for i in ATTESTERS[1:]:
        attester(i)
    A = new = "one/attester-1"
    assert run_on(A)
    stop("attester1")
    moved = A if CONTROL else "one"
    sh("cp -a %s backup; mv %s aside; cp -a backup %s" % (moved, moved, moved))
    if run_on(new):
        return True, "a copy starts unasked"
    run_on(new, "--restored", re.findall(r"--restored[ =](\w+)", open("attester1.log").read())[-1])
    rpc("larchain_mine", 20)
    wait("more signatures", lambda: attester_status(1).get("checked_blocks") == 61)
    stop("attester1", "node")
    sh("rm -r %s; mv aside %s" % (moved, moved))
    if not run_on(A):
        return False, "it asks for --restored"
    return True, "it starts unasked with %d blocks, though its key has signed 61" % attester_status(1)["checked_blocks"]


main(body)
