#!/usr/bin/env python3
"""7 sound peers that no client reads, 3 of them with --upload-limit 100kbit/s. `status` counts some as failing. CONTROL=1: none has a limit."""
from lib import *
def body():
    ps = list(range(11, 18)); node(*network(ps), blocks=60, scale=["--state-scale", "0.1"])
    for i in ps: peer(i)
    time.sleep(4); assert bridge("--to", 60).wait(200) == 0
    stop(*names(ps[:3]))
    for i in ps[:3]: peer(i, *([] if CONTROL else ["--upload-limit", "100kbit/s"]))
    ready(ps); time.sleep(5)
    failing = []
    for _ in range(40):
        _, out, _ = run("status", "--root", "root.json", "--json")
        failing.append(json.loads(out)["failing_peers"]); time.sleep(4)
    return any(failing), "the failing peers at each look: %s" % failing
main(body)
