#!/usr/bin/env python3
"""In Chromium, a page asks for N balances at `latest` at once. One gateway is honest and current, and DELAY s away.
MODE=stale: a second, near one shows an old checkpoint. No balance may be the old one.
MODE=alone: there is no other. Some must be answered, as they are at a numbered block.
CONTROL=1 asks for 10."""
from lib import *
MODE, DELAY = os.environ.get("MODE", "stale"), float(os.environ.get("DELAY", 0.3))
N = 10 if CONTROL else int(os.environ.get("N", 200))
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
    net = devnet(blocks=5)
    A, G, accounts = net["archive_rpc"], net["rpc"], ["0x%040x" % (0xabc000 + i) for i in range(N)]
    settle(net)
    text, old = open(net["root"]).read(), rpc(G, "tracewell_getCheckpoint")
    sender = call(A, "eth_accounts")[0]
    call(A, "larchain_sendBlock", [{"from": sender, "to": a, "value": "0x7", "gas": "0x10000"} for a in accounts])
    call(A, "larchain_mine", 130)
    time.sleep(3)
    final = settle(net)
    while int(call(G, "eth_blockNumber"), 16) < final:
        time.sleep(0.5)
    assert all(call(G, "eth_getBalance", a, "latest") == "0x7" for a in accounts)
    honest = serve(lambda r: (time.sleep(DELAY), post(G, r))[1])
    stale = serve(lambda r: old if r["method"] == "tracewell_getCheckpoint" else post(G, r))
    open("b.mjs", "w").write(PAGE)
    tags = ["latest"] * 3 + [hex(final)]
    options = dict(site=stale, text=text, gateways=[honest, stale][:1 + (MODE == "stale")], accounts=accounts, tags=tags, chromium=shutil.which("chromium"))
    bad = 0
    for tag, got in zip(tags, json.loads(subprocess.check_output(["node", "b.mjs", json.dumps(options)]))):
        by = collections.defaultdict(list)
        for r, ms in got:
            by[r].append(ms)
        print(tag, {r: f"{len(ms)} at {min(ms)} to {max(ms)} ms" for r, ms in by.items()})
        bad += "0x0" in by or "0x7" not in by
    verdict(int(bad > 0), "every balance is 0x7; 0x0 is the one before the payment")


main(run, js=True, npm=["playwright-core@1.66.1"])
