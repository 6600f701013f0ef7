#!/usr/bin/env python3
"""keccak256PreimageTracer and erc7562Tracer write a repeated preimage to their temporary file each time: 136 MB for 2 MB of output.

TMPDIR is a tmpfs of 64 MB. CONTROL=1 hashes the same megabyte twice, not 130 times; the preimage tracer's output is the same.
"""
from lib import *


def run():
    net = devnet(peers=6, blocks=5)
    _, (tx,) = mine(net, repeat(2 if CONTROL else 130, "620fffe05f2050"))
    call(net["archive_rpc"], "larchain_mine", 128)
    settle(net)
    os.mkdir("small")
    subprocess.run("mount -t tmpfs -o size=64m none small".split(), check=True)
    runs = [cli(net, "trace", "--tracer", t, tx, env={**os.environ, "TMPDIR": os.path.abspath("small")}) for t in ("keccak256PreimageTracer", "erc7562Tracer")]
    subprocess.run(["umount", "small"])
    verdict(int(any("no space" in r.stderr for r in runs)), "; ".join(f"exit {r.returncode}, {len(r.stdout)} bytes {r.stderr.strip()}" for r in runs))


main(run)
