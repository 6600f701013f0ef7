#!/usr/bin/env python3
"""In Chromium, a page asks for one balance at `latest` while six reads of blocks hold the honest gateway's connections.
MODE=twice: six loops read blocks that take 4 s each. The balance itself is quick, and must be answered. CONTROL=1: five loops.
MODE=stale: the six reads hang, and a second gateway is behind. The honest one missed one earlier poll, and now answers in 0.4 s.
The balance must not be the old one. CONTROL=1: it missed no poll."""
from lib import *
MODE = os.environ.get("MODE", "twice")
PAGE = """import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]);
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu", "--disable-background-networking"]}), p = await b.newPage(); await p.goto(o.site);
console.log(JSON.stringify(await p.evaluate(async (o) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: o.gateways});
  const ask = (method, ...params) => { const t = Date.now(); return P.request({method, params}).catch((e) => e.data?.reason ?? e.message).then((r) => [r, Date.now() - t]); };
  const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
  if (o.missed) { await ask("eth_blockNumber"); await sleep(1500); }
  for (let i = 1; i <= o.loops; i++) (async () => { for (let n = i; n < 19; n += 6) await ask("eth_getBlockByNumber", "0x" + n.toString(16), false); })();
  await sleep(o.after);
  return o.gateways.length > 1 ? Promise.all([ask("eth_blockNumber"), ask("eth_getBalance", o.account, "latest")]) : [await ask("eth_getBalance", o.account, "latest")];
}, o))); await b.close()"""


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
    net = devnet(peers=5, blocks=20)
    A, G, account, stale_mode = net["archive_rpc"], net["rpc"], "0x%040x" % 0xabc000, MODE == "stale"
    settle(net)
    text, old = open(net["root"]).read(), rpc(G, "tracewell_getCheckpoint")
    question = '{"block":"%s","address":"%s"}' % (call(G, "eth_blockNumber"), account)
    old_balance = rpc(G, "tracewell_getEvidence", question)
    call(A, "larchain_sendBlock", [{"from": call(A, "eth_accounts")[0], "to": account, "value": "0x7", "gas": "0x10000"}])
    call(A, "larchain_mine", 130)
    time.sleep(3)
    final = settle(net)
    while int(call(G, "eth_blockNumber"), 16) < final:
        time.sleep(0.5)
    assert call(G, "eth_getBalance", account, "latest") == "0x7"
    polls, missed = [], stale_mode and not CONTROL
    of_block = lambda r: r["method"] != "tracewell_getCheckpoint" and r["params"][0].isdigit() and int(r["params"][0]) < 19
    refusal = {"jsonrpc": "2.0", "id": 1, "error": {"code": -32002, "message": "unavailable", "data": {"reason": "unavailable"}}}

    def honest(r):
        if r["method"] == "tracewell_getCheckpoint":
            polls.append(r)
            time.sleep(9 if missed and len(polls) == 1 else 0.4)
        else:
            time.sleep((9 if stale_mode else 4) if of_block(r) else 0.1)
        return post(G, r)
    gateways = [serve(honest)] + [serve(lambda r: old if r["method"] == "tracewell_getCheckpoint" else old_balance if r["params"] == [question] else refusal)] * stale_mode
    open("b.mjs", "w").write(PAGE)
    options = dict(site=gateways[0], text=text, gateways=gateways, account=account, missed=missed, loops=5 if CONTROL and not stale_mode else 6, after=200, chromium=shutil.which("chromium"))
    bad = 0
    for _ in range(3):
        polls.clear()
        got = json.loads(subprocess.check_output(["node", "b.mjs", json.dumps(options)]))
        print(got, f"the newest block is {final:#x}")
        bad += got[-1][0] == "0x0" if stale_mode else got[-1][0] != "0x7"
    verdict(int(bad > 0), f"the balance, 0x7, was {'the old one' if stale_mode else 'refused'} in {bad} of 3 pages")


main(run, js=True, npm=["playwright-core@1.66.1"])
