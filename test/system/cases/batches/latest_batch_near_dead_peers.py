#!/usr/bin/env python3
"""A batch at `latest` is partly refused when some peers are dead. CONTROL=1: the same batch names the block by number.
Also: UNKNOWN=0 TIMEOUTS=4s, and UNKNOWN=0 PEERS=120 DEAD=36."""
from lib import *
import collections, random
PEERS, DEAD, N, UNKNOWN = (int(os.environ.get(k, v)) for k, v in (("PEERS", 12), ("DEAD", 1), ("N", 900), ("UNKNOWN", 20)))
def run():
    net = devnet(peers=PEERS, blocks=10); last = settle(net); me = call(net["archive_rpc"], "eth_accounts")[0]
    gws = {t: gateway(net, "g" + t, ["--timeout", t])[1] for t in os.environ.get("TIMEOUTS", "7.5s").split(",")}
    def batch(url, tag):
        t = time.time(); got = post(url, [req("eth_getTransactionReceipt", "0x" + os.urandom(32).hex()) for _ in range(UNKNOWN)] + [req("eth_getBalance", me, tag, id=i) for i in range(N)])[UNKNOWN:]
        bad = [brief(g) for g in got if "error" in g]
        print(f"  {tag}: {len(bad)} of {N} refused in {time.time() - t:.1f} s", collections.Counter(bad).most_common(1)); return len(bad)
    for url in gws.values():
        for b in range(1, last + 1): call(url, "eth_getBlockByNumber", hex(b), False)
        time.sleep(3); assert batch(url, "latest") == 0
    for p in random.sample(net["peers"], DEAD): os.kill(p["pid"], signal.SIGKILL)
    bad = 0
    for i in range(3):
        for t, url in gws.items():
            print("--timeout", t, end=""); bad += batch(url, hex(last) if CONTROL else "latest")
        time.sleep(11 if len(gws) == 1 else 6)
    verdict(int(bad > 0), f"{bad} entries were refused")
main(run)
