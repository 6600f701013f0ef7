#!/usr/bin/env python3
"""In Chromium. MODE=connections: eight unknown hashes near a dead peer get a provider's other requests refused (CONTROL=1: five).
MODE=stale: the same, with a stale gateway listed too: `latest` then shows spent coins.
MODE=retry: tracewell.html's "Try again" never tries again once the evidence was refused (CONTROL=1: the file is chosen again).
MODE=retry needs $TRACEWELL_SRC/js/tracewell.html, which `npm pack` writes."""
from lib import *
START = """import {chromium} from "playwright-core"; import fs from "fs"; const o = JSON.parse(process.argv[2]);
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu"]}), p = await b.newPage(); let bad;"""
CONNECTIONS = """await p.goto(o.site);
const got = await p.evaluate(async (o) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: o.balance ? [o.G, o.site] : [o.G]});
  const ask = (method, ...params) => P.request({method, params}).then((r) => r, (e) => e.message);
  for (const h of o.unknown) (async () => { for (;;) await ask("eth_getTransactionReceipt", h); })();
  await new Promise((r) => setTimeout(r, 1000)); const got = [];
  for (let i = 0; i < 3; i++) { const t = Date.now(); got.push([await ask("eth_getBalance", o.me, "latest"), Date.now() - t]); }
  return got;
}, o); console.log(JSON.stringify(got), "true:", o.balance); bad = got.some(([r]) => o.balance ? r.startsWith("0x") && r != o.balance : !r.startsWith("0x"));"""
RETRY = """await p.goto("file://" + o.page); const said = async () => { await p.waitForTimeout(500); const t = await p.locator(".verdict, .refused").innerText({timeout: 60000}); console.log(t.slice(0, 130)); return t; };
process.kill(o.pid, "SIGSTOP");
await p.getByLabel("Root file").setInputFiles("new.json"); await p.getByLabel("Evidence file").setInputFiles("e");
await p.getByLabel("Gateway").fill(o.G); await p.getByLabel("Gateway").press("Enter");
if (!/Refused/.test(await said())) process.exit(2);
process.kill(o.pid, "SIGCONT"); await p.waitForTimeout(2000);
if (o.control) await p.getByLabel("Evidence file").setInputFiles("e2"); else await p.getByText("Try again").click();
bad = !/Verified/.test(await said());"""
def run():
    net = devnet(blocks=5); A = net["archive_rpc"]; settle(net); gp, G = gateway(net, extra=["--allow-origin", "*"])
    o = {"G": G, "chromium": shutil.which("chromium"), "control": CONTROL, "pid": gp.pid, "me": call(A, "eth_accounts")[0]}
    if retry := os.environ.get("MODE") == "retry":
        assert cli(net, "trace", "--evidence", "e", "3").returncode == 0; shutil.copy("e", "e2")
        call(A, "larchain_mine", 20); settle(net); time.sleep(3); shutil.copy(net["root"], "new.json")
        subprocess.run([TW, "pin", "--root", "new.json", "--source", A], check=True)
        o["page"] = os.environ["TRACEWELL_SRC"] + "/js/tracewell.html#3"
    else:
        kept = {}
        if os.environ.get("MODE") == "stale":  # a gateway that still gives the answers of before a payment
            recorder = Proxy(lambda r: kept.setdefault(json.dumps(r), post(G, r)))
            JS(net["root"], gateways=[recorder.url]).request("eth_getBalance", o["me"], "latest")
            call(A, "eth_sendTransaction", {"from": o["me"], "to": "0x" + "77" * 20, "value": hex(int(call(A, "eth_getBalance", o["me"], "latest"), 16) // 2)})
            call(A, "larchain_mine", 128); settle(net); time.sleep(3)
            o["balance"] = call(A, "eth_getBalance", o["me"], "finalized"); assert o["balance"] == call(G, "eth_getBalance", o["me"], "latest")
        def stale(h):
            r = json.dumps(json.loads(h.rfile.read(int(h.headers["Content-Length"]))))
            h.send_response(200); h.end_headers(); h.wfile.write(json.dumps(kept.get(r, {"error": {"data": {"reason": "unavailable"}}})).encode())
        call(G, "eth_getBalance", o["me"], "latest"); time.sleep(2); os.kill(net["peers"][-1]["pid"], signal.SIGKILL)
        handler = type("H", (http.server.SimpleHTTPRequestHandler,), {"do_POST": stale, "log_message": lambda *_: None})
        site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler); threading.Thread(target=site.serve_forever, daemon=True).start()
        o.update(site=f"http://127.0.0.1:{site.server_address[1]}/", text=open(net["root"]).read(), unknown=["0x" + os.urandom(32).hex() for _ in range(5 if CONTROL else int(os.environ.get("N", 8)))])
    open("b.mjs", "w").write(START + (RETRY if retry else CONNECTIONS) + "await b.close(); process.exit(bad ? 11 : 10);")
    code = subprocess.run(["node", "b.mjs", json.dumps(o)]).returncode
    verdict({10: 0, 11: 1}.get(code, 2), "see above")
main(run, js=True, npm=["playwright-core@1.66.1"])
