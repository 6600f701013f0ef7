#!/usr/bin/env python3
"""Keys are moved from the live folder, and each attester gets a machine of its own by init --key.
The node then starts on an older backup, without its key files (step 3). TRACEWELL_OLD is ba63e99. CONTROL=1 keeps the folders from move-keys."""
from lib import *
PEERS = range(11, 16)
def body():
    OLD = os.environ["TRACEWELL_OLD"]
    node(*network(PEERS), "--data", "chain", "--feed", "127.0.0.1:8547", program=OLD)
    for i in PEERS:
        peer(i)
    bridge("--from", 170, source=FEED)
    sh("cp -r chain backup")
    send(); rpc("larchain_mine", 130)
    last = tip() - 128
    wait("a checkpoint", lambda: signed() == last)
    settled(last, last)
    hash_of = lambda: rpc("eth_getBlockByNumber", hex(last), False)["hash"]
    first = hash_of()
    stop("node")
    sh(TW + " larchain move-keys --data chain --to attesters >attesters.txt")
    for i in ATTESTERS:
        if not CONTROL:
            sh("d=attesters/attester-%d; mv $d old; %s attester init --data $d --key old/attester.key; rm -r old" % (i, TW))
        attester(i)
    sh("rm -r chain; cp -r backup chain; rm chain/*.key")
    start_node(*network(PEERS), *KEYLESS, interval="50ms")
    forked = wait("", lambda: signed() >= last, 25, must=False) and hash_of() != first
    return forked, "block %d was signed as %s; the node has %s, and has %d signed: %s" % (last, first[:10], hash_of()[:10], signed(), attester_states())
main(body)
