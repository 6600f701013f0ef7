"""A batch that goes from ordinary blocks to larger ones starves itself, and is refused blocks that all peers have.

MODE=large (only a lead: its control loses a few too): 40 blocks of about 1 MB follow ordinary ones, on a steady line of 5 Mbit/s. Each takes about 2 s alone.
MODE=slows (default): only the ledger's own blocks. The line falls from 50 to 3 Mbit/s after 2 s. Each then takes about 1 s alone.
CONTROL=1 adds --parallel 3.
"""
from lib import *


def run():
    large = os.environ.get("MODE", "slows") == "large"
    net = devnet(peers=8, blocks=20 if large else 170)
    first, last = 1, 170
    if large:
        for _ in range(40):
            last, _ = mine(net, *["0x" + os.urandom(130_000).hex() for _ in range(6)], gas=6_000_000, to="0x" + "11" * 20)
        call(net["archive_rpc"], "larchain_mine", 128)
        first = last - 79
    settle(net)
    line("5mbit" if large else "50mbit")
    if not large:
        threading.Timer(2, line, ["3mbit"]).start()
    began = time.time()
    r = cli(net, "trace", *(["--parallel", 3] if CONTROL else []), f"{first}..{last}")
    print("\n".join(l[:200] for l in r.stderr.splitlines() if not l.startswith("Traced"))[-900:])
    print(subprocess.getoutput("tc -s class show dev lo | grep Sent"))
    lacking = last - first + 1 - r.stdout.count("\n")
    if r.returncode not in (0, 3):
        verdict(2, f"exit {r.returncode}")
    verdict(int(lacking > 3), f"{lacking} of {last - first + 1} stored blocks have no line; exit {r.returncode} after {time.time() - began:.0f} s")


main(run)
