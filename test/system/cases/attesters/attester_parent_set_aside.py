#!/usr/bin/env python3
"""The folder above the node's and all four attesters' is copied, used further, and put back, as a snapshot would be. The peers run on.
No second history may be signed, and the node's newer folder must get the chain going again. CONTROL=1 puts nothing back."""
from lib import *


def body():
    flags = whole(range(11, 19))
    signers = ["attester%d" % i for i in ATTESTERS]

    def again(then, interval):
        stop("node", *signers)
        sh(then)
        for i in ATTESTERS:
            attester(i)
        start_node(*flags, interval=interval)

    again("mkdir aside; cp -a chain attesters aside", "0")
    wait("a checkpoint", lambda: signed() == 40)
    send()
    last = tip()
    grow(last)
    settled(last, last)
    hash_of = lambda: rpc("eth_getBlockByNumber", hex(last), False)["hash"]
    first = hash_of()
    again("cp -a chain newer" + ("" if CONTROL else "; rm -r chain attesters; mv aside/* ."), "50ms")
    if wait("", lambda: signed() >= last, 25, must=False) and hash_of() != first:
        return True, "block %d is signed twice" % last
    states = attester_states()
    again("rm -r chain; mv newer chain", "50ms")
    return not wait("", lambda: signed() > last + 5, 30, must=False) or hash_of() != first, "on the old folder the attesters were %s, and then %s" % (states, attester_states())


main(body)
