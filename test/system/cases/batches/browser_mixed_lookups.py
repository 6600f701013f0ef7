#!/usr/bin/env python3
"""Chromium, only stored hashes, no fault. burst: 12 at once through a gateway that takes 3.3 s for each. steady: 3 at once and then one each 0.62 s, at 3.4 s.
mixed: after 8 quick lookups and one slow, 18 at once at 1.5 s. mixsteady: quick and 2.8 s lookups in turn. CONTROL=1: by block number."""
from lib import *
JSC = """import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]); let bad = 0;
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu", "--disable-background-networking"]});
for (const [name, phases] of Object.entries(o.plans)) { const p = await b.newPage(); await p.goto(o.site);
const got = await p.evaluate(async ([o, name, phases]) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: [o.site + name]}); await P.request({method: "eth_blockNumber"}); let got;
  for (const phase of phases) got = await Promise.all(phase.map(async ([h, at]) => { await new Promise((r) => setTimeout(r, at)); const t = Date.now();
    return P.request({method: o.control ? "eth_getBlockReceipts" : "eth_getTransactionReceipt", params: [h]}).then(() => Date.now() - t, (e) => e.data?.reason ?? e.message); }));
  return got; }, [o, name, phases]); const n = got.filter((x) => typeof x == "string").length; bad += n; console.log(name, "refused", n, "of", got.length, ":", got.join(" ")); await p.close(); }
await b.close(); process.exit(bad ? 11 : 10)"""
def key(r):
    p = str((r.get("params") or [""])[0])
    return hex(int(p)) if p.isdigit() else p
def run():
    net = devnet(peers=5, blocks=2); A = net["archive_rpc"]; mined = [mine(net, "0x00", gas=100000) for _ in range(60)]; call(A, "larchain_mine", 130); time.sleep(2); settle(net); G = gateway(net)[1]
    T = [hex(n) if CONTROL else hs[0] for n, hs in mined]; [rpc(G, "eth_getTransactionReceipt", hs[0]) for _, hs in mined]
    plans = dict(burst=[[(0, 3.3)], [(0, 3.3)] * 12], steady=[[(max(0, i - 2) * 620, 3.4) for i in range(36)]],
        mixed=[[(0, 0)] * 8, [(0, 1.5)], [(0, 1.5)] * 18], mixsteady=[[(0, 2.8)] * 3 + [(i * 170, 2.8 * (i % 3 == 0)) for i in range(1, 57)]],
        pages=[[(0, 0)] * 8, [(0, 2)], [(0, 2)] * 16])
    delay, sent = {}, {}
    for name in os.environ.get("PLANS", " ".join(plans)).split():
        ts = iter(T); sent[name] = []
        for phase in plans[name]:
            sent[name].append([(next(ts), at) for at, _ in phase]); delay.update({("/" + name, t): d for (t, _), (_, d) in zip(sent[name][-1], phase)})
    def slow(h):
        r = json.loads(h.rfile.read(int(h.headers["Content-Length"]))); began = time.time(); a = json.dumps(post(G, r)).encode()
        time.sleep(max(0, began + delay.get((h.path, key(r)), 0) - time.time()))
        h.send_response(200); h.end_headers(); h.wfile.write(a)
    http.server.ThreadingHTTPServer.request_queue_size = 256
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), type("H", (http.server.SimpleHTTPRequestHandler,), {"do_POST": slow, "log_message": lambda *_: None})); site.handle_error = lambda *_: None; threading.Thread(target=site.serve_forever, daemon=True).start()
    open("b.mjs", "w").write(JSC)
    code = subprocess.run(["node", "b.mjs", json.dumps(dict(site=f"http://127.0.0.1:{site.server_address[1]}/", text=open(net["root"]).read(), plans=sent, control=CONTROL, chromium=shutil.which("chromium")))]).returncode
    verdict({10: 0, 11: 1}.get(code, 2), "see above")
main(run, js=True, npm=["playwright-core@1.66.1"])
