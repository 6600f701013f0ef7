#!/usr/bin/env python3
"""move-keys is killed between an attester's history and its mark, and is run again. That attester then does not start.
TRACEWELL_OLD is the third release (ba63e99). CONTROL=1 does not kill it."""
from lib import *
def body():
    node(*network([11]), "--data", "chain", program=os.environ["TRACEWELL_OLD"])
    send(); rpc("larchain_mine", 130)
    stop("node")
    move = TW + " larchain move-keys --data chain --to attesters >attesters.txt"
    if not CONTROL:
        p = start("move", "larchain", "move-keys", "--data", "chain", "--to", "attesters")
        while not os.path.exists("attesters/attester-2/history.json") and p.poll() is None: pass
        kill("move")
        if os.path.exists("attesters/attester-2/signed.json"): raise Setup("the kill came too late")
        say("cut short:", os.listdir("attesters/attester-2"))
    sh(move)
    for i in ATTESTERS: attester(i)
    node(*network([11]), *KEYLESS)
    time.sleep(2)
    say(attester_states())
    return procs["attester2"].poll() is not None, "attester 2 says:\n" + log("attester2", 1)
main(body)
