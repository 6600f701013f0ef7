#!/usr/bin/env python3
"""A gateway on a line of 7 Mbit/s asks for a block of 3 MB, which that line carries in under 4 s. With all 8 holders up it
downloads the block several times over, and refuses it. CONTROL=1 kills all holders but one, and the block comes.
ORDINARY=1 takes the largest of the ledger's own first 100 blocks, on a line that carries it in 4 s. It needs `tc`."""
import os, time
import lib

ORDINARY = os.environ.get("ORDINARY") == "1"


def run():
    net = lib.devnet(peers=8, blocks=100 if ORDINARY else 5)
    archive = net["archive_rpc"]
    if ORDINARY:
        number = max(map(hex, range(1, 101)), key=lambda n: int(lib.call(archive, "eth_getBlockTransactionCountByNumber", n), 16))
    else:
        a = lib.call(archive, "eth_accounts")[0]
        last = lib.call(archive, "larchain_sendBlock", [{"from": a, "to": a, "gas": hex(124_000), "data": "0x" + os.urandom(6000).hex()} for _ in range(400)])[-1]
        number = lib.call(archive, "eth_getTransactionByHash", last)["blockNumber"]
        lib.finalize(net, [last])
    lib.settle()
    os.kill(net["bridge_pid"], 9)
    assert lib.cli(net, "trace", "--tracer", "noopTracer", "--evidence", "evidence", number).returncode == 0
    size = os.path.getsize("evidence")
    rate = f"{size * 8 // 4000}kbit" if ORDINARY else "7mbit"
    print(f"block {int(number, 16)} has {size:,} bytes, uncompressed; the line has {rate}/s")
    for p in net["peers"][1:] if lib.CONTROL else []:
        os.kill(p["pid"], 9)
    ask = lib.req("debug_traceBlockByNumber", number, {"tracer": "4byteTracer"})
    true, refused = lib.post(archive, ask), 0
    for i in range(3):
        p, url = lib.gateway(net, f"gateway{i}", ["--bootstrap", net["peers"][0]["addr"]])
        time.sleep(1)
        lib.downlink(rate)
        began = time.time()
        r = lib.post(url, ask)
        print(f"after {time.time() - began:.1f} s and {lib.downloaded():,} bytes:", "the archive's trace" if r == true else r["error"]["message"], flush=True)
        refused += r != true
        p.terminate()
    if refused:
        lib.verdict(1, f"{refused} of 3 requests were refused, with every holder up and honest")
    lib.verdict(0, "all three were answered")


lib.main(run)
