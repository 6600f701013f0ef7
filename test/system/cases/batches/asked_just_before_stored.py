#!/usr/bin/env python3
"""A client whose checkpoint is older than a block asks for it just before it is stored. It is refused long after the holders have it.
CONTROL=1 asks once it is stored."""
from lib import *
from concurrent.futures import ThreadPoolExecutor


def f():
    net = devnet(peers=12, blocks=10, interval="1s", extra=("--dishonest", "stall=0.09,sly=0.09,drip=0.09,junk=0.09"))
    shutil.copy(net["root"], "old.json")
    final = lambda: int(call(net["archive_rpc"], "eth_blockNumber"), 16) - 128

    def await_stored(n):
        end = time.time() + 60
        while not any(a <= n <= b for a, b in json.load(open("net/bridge/progress.json"))["stored"]):
            if time.time() > end:
                verdict(2, f"block {n} was not stored")
            time.sleep(0.05)
        return time.time()

    def ask(n, i):
        time.sleep(0.15 * i)
        done = subprocess.run([os.environ["TRACEWELL"], "trace", "--root", "old.json", "--state", f"state{i}", "--json", str(n)], capture_output=True, text=True)
        return time.time(), done.returncode, done.stderr

    for _ in range(6):
        await_stored(final() - 1)
        os.kill(net["bridge_pid"], signal.SIGSTOP)
        n = final() + 1
        time.sleep(1.5)
        if CONTROL:
            os.kill(net["bridge_pid"], signal.SIGCONT)
            await_stored(n)
        with ThreadPoolExecutor(5) as pool:
            asks = [pool.submit(ask, n, i) for i in range(5)]
            time.sleep(0.6)
            os.kill(net["bridge_pid"], signal.SIGCONT)
            at = await_stored(n)
        for ended, code, text in (a.result() for a in asks):
            if code == 3 and ended > at + 5:
                verdict(1, f"{ended - at:.1f} s after it was stored: {text}")
    verdict(0, "none of 30 requests was refused over 5 s after its block was stored")


main(f)
