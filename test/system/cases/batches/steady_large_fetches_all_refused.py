#!/usr/bin/env python3
"""On 10 Mbit/s, a caller traces another block of 1 MB every 0.5 s. After the first few, none is answered. CONTROL=1: 20 blocks, every 3 s."""
from concurrent.futures import ThreadPoolExecutor as T
from lib import *
def run():
    net = devnet(blocks=10); A = net["archive_rpc"]
    blocks = [mine(net, *["0x" + os.urandom(130_000).hex() for _ in range(6)], gas=6_000_000, to="0x" + "11" * 20)[0] for _ in range(20 if CONTROL else 50)]
    call(A, "larchain_mine", 128); settle(net); _, url = gateway(net); line("10mbit")
    for n in range(1, 10): call(url, "eth_getBlockByNumber", hex(n), False)
    def ask(k):
        time.sleep(k * float(os.environ.get("GAP", 3 if CONTROL else .5))); t = time.time()
        return "%.1f" % (time.time() - t) if "result" in rpc(url, "debug_traceBlockByNumber", hex(blocks[k]), {"tracer": "4byteTracer"}) else "X"
    got = list(T(50).map(ask, range(len(blocks)))); print(*got); print(subprocess.getoutput("tc -s class show dev lo | grep Sent"))
    verdict(int(got.count("X") > .75 * len(got)), f"{got.count('X')} of {len(got)} refused")
main(run)
