#!/usr/bin/env python3
"""An honest gateway waits for a dead peer for longer than a provider with timeout 2500 waits for it, so a stale gateway sets `latest`.
CONTROL=1: no peer dies."""
from lib import *
def run():
    net = devnet(blocks=5); A = net["archive_rpc"]; settle(net); me = call(A, "eth_accounts")[0]
    G = gateway(net, extra=["--timeout", os.environ.get("GATEWAY", "7.5s")])[1]
    kept = {}  # a gateway that keeps giving its first answers
    stale = Proxy(lambda r: kept.get(json.dumps(r)) or kept.setdefault(json.dumps(r), post(G, r)))
    JS(net["root"], gateways=[stale.url]).request("eth_getBalance", me, "latest")
    call(A, "eth_sendTransaction", {"from": me, "to": "0x" + "77" * 20, "value": hex(int(call(A, "eth_getBalance", me, "latest"), 16) // 2)})
    call(A, "larchain_mine", 128); settle(net); time.sleep(3)
    true = call(A, "eth_getBalance", me, "finalized"); assert true == call(G, "eth_getBalance", me, "latest")
    if not CONTROL: os.kill(net["peers"][-1]["pid"], signal.SIGKILL)
    bad = 0
    for _ in range(6):
        js = JS(net["root"], gateways=[G, stale.url], timeout=int(os.environ.get("PROVIDER", 2500)))
        r = js.request("eth_getBalance", me, "latest"); js.close()
        print(brief(r), "true:", true); bad += r.get("result", true) != true; time.sleep(11)
    verdict(int(bad > 0), f"{bad} of 6 balances show spent coins")
main(run, js=True)
