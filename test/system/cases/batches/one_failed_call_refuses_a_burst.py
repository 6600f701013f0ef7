#!/usr/bin/env python3
"""In Chromium, a page asks one honest gateway, 50 ms away, for N balances at `latest` at once. One call for a checkpoint, the seventh, fails.
MODE=error: it is answered `overloaded`. MODE=hang: it is never answered. CONTROL=1: none fails."""
from lib import *
MODE, N = os.environ.get("MODE", "error"), int(os.environ.get("N", 30))
PAGE = """import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]);
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu", "--disable-background-networking"]}); const all = [];
for (const tag of o.tags) { const p = await b.newPage(); await p.goto(o.site);
all.push(await p.evaluate(async ([o, tag]) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: o.gateways});
  const t = Date.now(), ask = (method, ...params) => P.request({method, params}).catch((e) => e.data?.reason ?? e.message).then((r) => [r, Date.now() - t]);
  const got = await Promise.all(o.accounts.map((a) => ask("eth_getBalance", a, tag))); P.close(); return got;
}, [o, tag])); await p.close(); await new Promise((r) => setTimeout(r, 1500)); }
await b.close(); console.log(JSON.stringify(all))"""


def serve(answer):
    """A gateway's address for a page of any origin."""
    class H(http.server.SimpleHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

        def reply(h, body):
            h.send_response(200)
            for k, v in {"Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "*", "Access-Control-Max-Age": 600, "Content-Length": len(body)}.items():
                h.send_header(k, v)
            h.end_headers()
            h.wfile.write(body)

        def do_OPTIONS(h):
            h.reply(b"")

        def do_POST(h):
            h.reply(json.dumps(answer(json.loads(h.rfile.read(int(h.headers["Content-Length"]))))).encode())
    http.server.ThreadingHTTPServer.request_queue_size = 256
    s = http.server.ThreadingHTTPServer(("127.0.0.1", 0), H)
    s.handle_error = lambda *_: None
    threading.Thread(target=s.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{s.server_address[1]}/"


def run():
    net = devnet(peers=5, blocks=5)
    G, accounts, count, lock = net["rpc"], ["0x%040x" % (0xabc000 + i) for i in range(N)], [0], threading.Lock()
    settle(net)

    def answer(r):
        time.sleep(0.05)
        if r["method"] == "tracewell_getCheckpoint":
            with lock:
                n = count[0] = count[0] + 1
            if n == 7 and not CONTROL:
                time.sleep(20 * (MODE == "hang"))
                return {"jsonrpc": "2.0", "id": 1, "error": {"code": -32002, "message": "overloaded", "data": {"reason": "overloaded"}}}
        return post(G, r)
    url, bad = serve(answer), 0
    open("b.mjs", "w").write(PAGE)
    for _ in range(3):
        count[0] = 0
        options = dict(site=url, text=open(net["root"]).read(), gateways=[url], accounts=accounts, tags=["latest"], chromium=shutil.which("chromium"))
        got = json.loads(subprocess.check_output(["node", "b.mjs", json.dumps(options)]))[0]
        print(dict(collections.Counter(r for r, _ in got)), "slowest", max(ms for _, ms in got), "ms;", count[0], "calls for a checkpoint")
        bad += sum(r != "0x0" for r, _ in got) > 1
    verdict(int(bad > 0), f"one failed call refused several requests in {bad} of 3 pages")


main(run, js=True, npm=["playwright-core@1.66.1"])
