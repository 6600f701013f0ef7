#!/usr/bin/env python3
"""Three slices, 12 peers, one of which receives at RATE (default 1mbit). The fault: blocks take over 45 s to count as stored,
though 11 fast peers have them. CONTROL=1 leaves the line fast. N is the bundles of each bridge. It needs tc with htb."""
from lib import *
N, RATE = int(os.environ.get("N", 100)), os.environ.get("RATE", "1mbit")


def body():
    peers = range(11, 23)
    node(3 * N, peers, "--block-scale", "0.3", "--state-scale", "0.05", "--no-index", bits=5)
    for i in peers:
        peer(i)
    ready(peers)
    time.sleep(3)
    if not CONTROL:
        subprocess.run("tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate %s && tc qdisc add dev lo parent 1:1 bfifo limit 30000"
                       " && tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.22 flowid 1:1" % RATE, shell=True, check=True)
    began, seen = time.time(), {}
    for k in range(3):
        bridge("--to", 3 * N, "--slice", "%d/3" % k, "--listen", "127.0.0.%d:7850" % (100 + k), name="bridge%d" % k, port=7860 + k)

    def stored():
        tally = subprocess.run([TW, "tally", "--root", "root.json", "--json", "bridge0", "bridge1", "bridge2"], capture_output=True).stdout  # nothing, until each has begun
        n = sum(b - a + 1 for a, b in json.loads(tally)["placed"]) if tally else 0
        seen[int(time.time() - began) // 10 * 10 + 10] = n
        return n == 3 * N
    done = wait("", stored, 130, must=False)
    took = time.time() - began
    say("stored by second:", seen, "| bundles on each peer:", [status(i).get("bundles") for i in peers])
    return took > 45, "%s stored after %.0f s" % ("all" if done else "not all", took)


main(body)
