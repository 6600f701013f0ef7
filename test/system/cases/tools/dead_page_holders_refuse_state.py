#!/usr/bin/env python3
"""All holders of one shard die. Balances that the survivors can prove are refused, until the dead come back with empty disks.

CONTROL=1 brings them back empty before the first reads too. It depends on which shards the random identities lose."""
from lib import *
import random

PEERS = list(range(11, 39))


def body():
    node(*network(PEERS, 5), blocks=150, scale=TINY)
    for i in PEERS:
        peer(i, "--no-mirrors")
    up(PEERS)
    publish("--to", 150)
    who = sorted(set(senders(range(1, 150), 3)))
    want = balances([(random.choice(who), random.randrange(64, 151)) for _ in range(100)])

    def read(q, program):
        code, out, err = run("state", "--root", "root.json", "--state", tempfile.mkdtemp(dir="."), "--json", "--block", q[1], q[0], program=program)
        if not code and json.loads(out)["balance"] != want[q]:
            raise Setup("A WRONG ANSWER: " + out)
        return code and err

    def refused(program=TW, asked=want):
        with ThreadPoolExecutor(32) as pool:
            return {q: why for q, why in zip(asked, pool.map(lambda q: read(q, program), asked)) if why}

    def return_empty():
        for i in dead:
            sh("rm -r peer%d" % i)
            peer(i, "--no-mirrors")
        up(dead)
        time.sleep(20)

    holders = run("status", "--root", "root.json", "--json", "--block", os.environ.get("BLOCK", 9))[1]
    dead = [i for i in PEERS if ip(i) + ":" in holders]
    kill(*names(dead))
    return_empty() if CONTROL else time.sleep(int(os.environ.get("WAIT", 20)))
    before = refused()
    old = refused(os.environ["TRACEWELL_OLD"], before) if "TRACEWELL_OLD" in os.environ else None
    CONTROL or return_empty()
    after = refused()
    needless = [before[q] for q in before if q not in after]
    say(needless[:2])
    if old is not None:
        say("of those, the release was refused", sum(q not in after for q in old))
    return len(needless) > 1, "%d of %d were refused, and then %d; %d needlessly" % (len(before), len(want), len(after), len(needless))


main(body)
