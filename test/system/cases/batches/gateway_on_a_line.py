"""A gateway on a modest line shares it among all requests at once, and answers none.

MODE=logs (only a lead: one try in 8 was answered): eth_getLogs of 128 ordinary blocks at 20 Mbit/s, asked 8 times. CONTROL=1 asks for the same blocks in 8 ranges of 16.
MODE=crowd (default): 24 callers each trace another block of 1 MB at 10 Mbit/s, once. One alone takes about 1 s. CONTROL=1 has 4 callers.
"""
from concurrent.futures import ThreadPoolExecutor
from lib import *


def run():
    if os.environ.get("MODE", "crowd") == "logs":
        net = devnet(peers=8, blocks=128)
        _, url = gateway(net)
        line("20mbit")
        ranges = [(16 * i + 1, 16 * i + 16) if CONTROL else (1, 128) for i in range(8)]
        began = time.time()
        replies = [rpc(url, "eth_getLogs", {"fromBlock": hex(a), "toBlock": hex(b), "address": "0x" + "22" * 20}) for a, b in ranges]
    else:
        net = devnet(peers=8, blocks=5)
        blocks = [mine(net, *["0x" + os.urandom(130_000).hex() for _ in range(6)], gas=6_000_000, to="0x" + "11" * 20)[0] for _ in range(24)]
        call(net["archive_rpc"], "larchain_mine", 128)
        settle(net)
        _, url = gateway(net)
        line("10mbit")
        for n in range(1, 10):
            call(url, "eth_getBlockByNumber", hex(n), False)
        began = time.time()
        replies = list(ThreadPoolExecutor(24).map(lambda n: rpc(url, "debug_traceBlockByNumber", hex(n), {"tracer": "4byteTracer"}), blocks[:4 if CONTROL else 24]))
    print("\n".join(brief(r, 130) for r in replies[:8]))
    print(subprocess.getoutput("tc -s class show dev lo | grep Sent"))
    good = sum("result" in r for r in replies)
    verdict(int(good == 0), f"{good} of {len(replies)} requests were answered, in {time.time() - began:.0f} s")


main(run)
