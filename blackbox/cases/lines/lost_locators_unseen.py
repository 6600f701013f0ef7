#!/usr/bin/env python3
"""With the default 16 shard bits, lost locators are never reported, published again or rebuilt.

24 peers store 100 blocks, and the bridge keeps running. Every holder of one block then loses its disk, as in the drill of docs/operating.md.
The bridge publishes the lost blocks again, and `status --check` reports no loss. The script then asks for every block's transactions by hash.
CONTROL=1: 6 shard bits, as in docs/operating.md.
"""
from twlib import *


def scenario(net):
    net.node(100, bootstrap=24, shard_bits=6 if CONTROL else 16, scale=0.3)
    peers = [net.peer(flags=["--no-mirrors"]) for _ in range(24)]
    time.sleep(8)
    bridge = net.bridge()
    wait(lambda: bridge.has("settled", 1, 100), 180, "the blocks to settle")
    time.sleep(20)
    holders = {h["id"] for h in json.loads(net.run("status", "--block", 50, "--json").stdout)["holders"]}
    lost = [p for p in peers if p.status()["id"] in holders]
    for p in lost:
        p.stop()
        shutil.rmtree(p.dir)
    for p in lost:
        p.start()
    say("%d of 24 peers have lost their disks" % len(lost))
    wait(lambda: "publishing lost data again" in bridge.text(), 240, "the bridge to notice")
    say([line for line in bridge.text().splitlines() if "lost data" in line])
    hashes = [h for n in range(1, 101) for h in net.archive("eth_getBlockByNumber", hex(n), False)["transactions"][:4]]
    end = time.time() + int(os.environ.get("WAIT", 150))
    for turn in range(99):
        time.sleep(30)
        with open(net.path("hashes.txt"), "w") as f:
            f.write("\n".join(hashes))
        r = net.run("trace", "--state", net.path("client%d" % turn), "--hashes", net.path("hashes.txt"), timeout=600)
        missing = len(hashes) - len(r.stdout.splitlines())
        say("%d of %d stored transactions are refused by hash. %s" % (missing, len(hashes), r.stderr.decode().split("\n")[0][:200]))
        if not missing or time.time() > end:
            break
    by_number = net.run("trace", "--state", net.path("client"), "1..100", timeout=600)
    check = net.run("status", "--check", timeout=300)
    print(check.stdout.decode())
    return missing > 0 and b"Problem: lost" not in check.stdout, "%d of %d hashes are refused; %d of 100 blocks trace by number; status --check exits with %d; the bridge says %r" % (
        missing, len(hashes), len(by_number.stdout.splitlines()), check.returncode, http_call(bridge.http, "/health")[1].decode().strip())


main(scenario)
