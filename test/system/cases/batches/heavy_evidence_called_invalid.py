#!/usr/bin/env python3
"""The JavaScript package calls sound evidence of a legal heavy block `invalid_proof`. CONTROL=1: a light block."""
from lib import *
def run():
    net = devnet(blocks=2)
    burn = "0x7f30644e72e131a029b85045b68181585d97816a916871ca8d3c208c16d87cfd477f" + "2b" * 32 + "5b" + "81908009" * 50 + "604256"  # squares in BN254's field until its gas is gone
    n, hashes = mine(net, *[burn] * 10, gas=300_000 if CONTROL else 29_000_000)
    call(net["archive_rpc"], "larchain_mine", 128); settle(net)
    r = cli(net, "trace", "--timeout", "60s", "--evidence", "e", hashes[-1]); assert r.returncode == 0, r.stderr
    t = time.time(); r = cli(net, "verify", "e"); assert r.returncode == 0, r.stderr
    print(f"{os.path.getsize('e')} bytes; `tracewell verify` passes in {time.time() - t:.1f} s")
    if os.environ.get("SAVE"): shutil.copy("e", os.environ["SAVE"] + "/heavy.evidence"); shutil.copy(net["root"], os.environ["SAVE"] + "/heavy-root.json")
    t = time.time(); js = JS(net["root"], evidence="e", **({"timeout": int(os.environ["TIMEOUT"])} if "TIMEOUT" in os.environ else {}))
    print(js.started, f"{time.time() - t:.1f} s")
    verdict(int("error" in js.started), f"createProvider: {reason(js.started) or 'verified'}")
main(run, js=True)
