#!/usr/bin/env python3
"""An honest gateway needs 4.2 s for evidence (a slow line, or slow peers). With a silent spare listed after it, each read at `latest` is refused.
CONTROL=1 leaves the spare out."""
from lib import *
def run():
    net = devnet(blocks=2); me = call(net["archive_rpc"], "eth_accounts")[0]; settle(net)
    def slow(r):
        time.sleep(4.2 if r["method"] == "tracewell_getEvidence" else 0); return post(net["rpc"], r)
    spare = [] if CONTROL else [Proxy(lambda r: time.sleep(600)).url]
    print("fast gateway:", brief(JS(net["root"], gateways=[net["rpc"]] + spare).request("eth_getBalance", me, "latest")))
    js = JS(net["root"], gateways=[Proxy(slow).url] + spare)
    got = js.together([{"method": "eth_getBalance", "params": [me, b]} for b in ("0x1", "latest", "latest", "latest")])
    for g in got: print(brief(g))
    if "error" in got[0]: verdict(2, "refused by number too")
    n = sum("error" in g for g in got[1:]); verdict(int(n > 0), f"{n} of 3 refused")
main(run, js=True)
