#!/usr/bin/env python3
"""In Chromium, a page asks for six blocks, each of which takes the one gateway DELAY s of the 7.5, and polls eth_blockNumber every EVERY s, as viem and ethers do.
All six must be answered. CONTROL=1: it does not poll."""
from lib import *
DELAY, EVERY = float(os.environ.get("DELAY", 4.2)), float(os.environ.get("EVERY", 4))
PAGE = """import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]);
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu", "--disable-background-networking"]}); let bad = 0;
for (let round = 0; round < 3; round++) { const p = await b.newPage(); await p.goto(o.site);
const got = await p.evaluate(async (o) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: [o.site]});
  const t = Date.now(), timer = o.every && setInterval(() => P.request({method: "eth_blockNumber"}).catch(() => {}), 1000 * o.every);
  const got = await Promise.all([1, 2, 3, 4, 5, 6].map((n) => P.request({method: "eth_getBlockByNumber", params: ["0x" + n, false]}).then(() => Date.now() - t, (e) => e.data?.reason)));
  clearInterval(timer); P.close(); return got;
}, o); console.log(got.join(" ")); bad += got.some((x) => typeof x == "string"); await p.close(); }
await b.close(); process.exit(bad ? 11 : 10)"""


def run():
    net = devnet(blocks=6)
    settle(net)

    def slow(h):
        r = json.loads(h.rfile.read(int(h.headers["Content-Length"])))
        time.sleep(0.05 if r["method"] == "tracewell_getCheckpoint" else DELAY)
        reply = json.dumps(post(net["rpc"], r)).encode()
        h.send_response(200)
        h.end_headers()
        h.wfile.write(reply)
    http.server.ThreadingHTTPServer.request_queue_size = 256
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), type("H", (http.server.SimpleHTTPRequestHandler,), {"do_POST": slow, "log_message": lambda *_: None}))
    site.handle_error = lambda *_: None
    threading.Thread(target=site.serve_forever, daemon=True).start()
    open("b.mjs", "w").write(PAGE)
    options = dict(site=f"http://127.0.0.1:{site.server_address[1]}/", text=open(net["root"]).read(), every=0 if CONTROL else EVERY, chromium=shutil.which("chromium"))
    verdict({10: 0, 11: 1}.get(subprocess.run(["node", "b.mjs", json.dumps(options)]).returncode, 2), "the blocks' times in ms, or their refusals, are above")


main(run, js=True, npm=["playwright-core@1.66.1"])
