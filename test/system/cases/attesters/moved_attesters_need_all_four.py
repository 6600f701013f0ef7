#!/usr/bin/env python3
"""After move-keys, two attesters get machines of their own by the manual's step 1 (init --key). One of the other two is down.
TRACEWELL_OLD is the third release (ba63e99). CONTROL=1 runs all on the folders from move-keys."""
from lib import *
def body():
    node(*network([11]), "--data", "chain", program=os.environ["TRACEWELL_OLD"])
    stop("node")
    sh(TW + " larchain move-keys --data chain --to attesters >attesters.txt")
    for i in [] if CONTROL else [1, 2]:
        sh("d=attesters/attester-%d; mv $d old; %s attester init --data $d --key old/attester.key; rm -r old" % (i, TW))
    for i in [1, 2, 3]: attester(i)
    start_node(*network([11]), *KEYLESS, interval="1s")
    ok = wait("", lambda: signed() > 40, 30, must=False)
    say(attester_states())
    if not ok:
        attester(4)
        say("with the fourth:", wait("", lambda: signed() > 40, 15, must=False))
    return not ok, "three of four attesters run, and blocks %s final" % ("become" if ok else "do not become")
main(body)
