#!/usr/bin/env python3
"""In Chromium, with one dead peer and a gateway that is 0.7 s away. Two stored hashes take 4 s, in one bad moment, and QUICK more take the usual time.
Then the page asks for 12 pending hashes, and 0.5 s later for 3 stored ones, which must be answered.
CONTROL=1: there is no bad moment."""
from lib import *
PAGE = """import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]);
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu", "--disable-background-networking"]}); let bad = 0;
for (let round = 0; round < 3; round++) { const p = await b.newPage(); await p.goto(o.site);
const got = await p.evaluate(async (o) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: [o.site]});
  const ask = (h, t = Date.now()) => P.request({method: "eth_getTransactionReceipt", params: [h]}).then(() => Date.now() - t, (e) => e.data?.reason ?? e.message);
  await P.request({method: "eth_getBlockByNumber", params: ["0x5", false]}).catch(() => {});
  await Promise.all(o.slow.map((h) => ask(h)));
  await Promise.all(o.quick.map((h) => ask(h)));
  const pending = Array.from({length: 12}, () => ask("0x" + [...crypto.getRandomValues(new Uint8Array(32))].map((x) => x.toString(16).padStart(2, "0")).join("")));
  await new Promise((r) => setTimeout(r, 500));
  const got = await Promise.all(o.stored.map((h) => ask(h)));
  await Promise.all(pending); P.close(); return got;
}, o); console.log("stored:", got.join(" ")); bad += got.filter((x) => typeof x == "string").length; await p.close(); }
await b.close(); process.exit(bad ? 11 : 10)"""


def run():
    net = devnet(blocks=5)
    hs = [mine(net, "0x00", gas=100000)[1][0] for _ in range(5 + int(os.environ.get("QUICK", 6)))]
    call(net["archive_rpc"], "larchain_mine", 130)
    time.sleep(2)
    settle(net)
    G = gateway(net)[1]
    known = {h: call(G, "eth_getTransactionReceipt", h) for h in hs}
    assert all(known.values())
    time.sleep(2)
    os.kill(net["peers"][-1]["pid"], signal.SIGKILL)

    def far(h):
        r = json.loads(h.rfile.read(int(h.headers["Content-Length"])))
        time.sleep(4 if not CONTROL and any(x in r["params"] for x in hs[:2]) else 0.7)
        reply = json.dumps(post(G, r)).encode()
        h.send_response(200)
        h.end_headers()
        h.wfile.write(reply)
    http.server.ThreadingHTTPServer.request_queue_size = 256
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), type("H", (http.server.SimpleHTTPRequestHandler,), {"do_POST": far, "log_message": lambda *_: None}))
    site.handle_error = lambda *_: None
    threading.Thread(target=site.serve_forever, daemon=True).start()
    open("b.mjs", "w").write(PAGE)
    options = dict(site=f"http://127.0.0.1:{site.server_address[1]}/", text=open(net["root"]).read(), slow=hs[:2], stored=hs[2:5], quick=hs[5:], chromium=shutil.which("chromium"))
    code = subprocess.run(["node", "b.mjs", json.dumps(options)]).returncode
    verdict({10: 0, 11: 1}.get(code, 2), "the stored hashes' times in ms, or their refusals, are above")


main(run, js=True, npm=["playwright-core@1.66.1"])
