#!/usr/bin/env python3
"""A real gateway on loopback, with no proxy.
MODE=hashes: one peer of eight is dead. A fresh page asks at once for PENDING pending hashes' receipts, and for one stored one, which must be answered within 5 s.
MODE=blocks: blocks 1 to 20 are not stored yet, as in a backfill. The page asks for their logs, and 50 ms later for a stored block, receipt and balance, which must be answered within 2 s.
IN=page (Chromium), extension (its service worker) or node. CONTROL=1: no peer is dead, and all is stored."""
from lib import *
MODE, IN, PENDING, ROUNDS = os.environ.get("MODE", "hashes"), os.environ.get("IN", "page"), int(os.environ.get("PENDING", 10)), int(os.environ.get("ROUNDS", 5))
APP = """import {createProvider} from "./node_modules/tracewell/src/index.js";
globalThis.journey = async (o) => {
  const P = await createProvider({root: o.text, gateways: [o.gateway]});
  const ask = (method, ...params) => { const t = Date.now(); return P.request({method, params}).then(() => "answered", (e) => e.data?.reason ?? e.message).then((r) => [r, Date.now() - t]); };
  const unknown = () => "0x" + [...crypto.getRandomValues(new Uint8Array(32))].map((x) => x.toString(16).padStart(2, "0")).join("");
  let vain, stored;
  if (o.mode == "hashes") {
    vain = Array.from({length: o.pending}, () => ask("eth_getTransactionReceipt", unknown()));
    stored = [ask("eth_getTransactionReceipt", o.hash)];
  } else {
    vain = [ask("eth_getLogs", {fromBlock: "0x1", toBlock: "0x14"})];
    await new Promise((r) => setTimeout(r, 50));
    stored = [ask("eth_getBlockByNumber", "0x1e", false), ask("eth_getTransactionReceipt", o.hash), ask("eth_getBalance", o.from, "0x19")];
  }
  const got = {stored: await Promise.all(stored), vain: (await Promise.all(vain))[0]}; P.close(); return got;
}"""
DRIVE = """import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]), here = process.cwd();
if (o.in == "node") { await import("./app.js"); console.log(JSON.stringify(await journey(o))); process.exit(); }
const b = await chromium.launchPersistentContext("", {executablePath: o.chromium, ignoreDefaultArgs: ["--disable-extensions"],
  args: ["--disable-gpu", "--disable-background-networking", ...(o.in == "extension" ? [`--load-extension=${here}`] : [])]});
let p;
if (o.in == "extension") p = b.serviceWorkers()[0] ?? await b.waitForEvent("serviceworker");
else { p = await b.newPage(); await p.goto(o.site); await p.evaluate(() => import("/app.js").then(() => {})); }
console.log(JSON.stringify(await p.evaluate(async (o) => { while (!globalThis.journey) await new Promise((r) => setTimeout(r, 50)); return journey(o); }, o))); await b.close();"""


def run():
    ips, A = [f"127.0.0.{i}" for i in range(11, 19)], "http://127.0.0.1:8546"
    start("larchain", "node", "--blocks", 40, "--block-interval", 0, "--block-scale", "0.1", "--state-scale", "0.1", "--root-out", "root.json", "--shard-bits", 4,
          "--hosts", "address", "--bootstrap", ",".join(i + ":7847" for i in ips[:3]), log="node.log")
    while not os.path.exists("root.json"):
        time.sleep(0.2)
    peers = [start("peer", "--root", "root.json", "--data", i, "--listen", i + ":7847", "--http", i + ":7848", log=i + ".log") for i in ips]
    time.sleep(4)
    assert start("bridge", "--root", "root.json", "--data", "bridge", "--source", A, "--from", 21 if MODE == "blocks" and not CONTROL else 1, "--to", 40, log="bridge.log").wait(120) == 0
    tx = call(A, "eth_getBlockByNumber", "0x19", True)["transactions"][0]
    for name, text in {"app.js": APP, "drive.mjs": DRIVE, "package.json": '{"type":"module"}', "manifest.json": json.dumps({
            "manifest_version": 3, "name": "wallet", "version": "1", "background": {"service_worker": "app.js", "type": "module"},
            "content_security_policy": {"extension_pages": "script-src 'self' 'wasm-unsafe-eval'"}})}.items():
        open(name, "w").write(text)
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), type("H", (http.server.SimpleHTTPRequestHandler,), {"log_message": lambda *_: None}))
    threading.Thread(target=site.serve_forever, daemon=True).start()
    G = gateway({"root": "root.json"}, extra=["--allow-origin", "*"])[1]
    assert call(G, "eth_getTransactionReceipt", tx["hash"]) and call(G, "eth_getBalance", tx["from"], "0x19")
    time.sleep(2)
    if MODE == "hashes" and not CONTROL:
        peers[-1].kill()
    options = {"site": f"http://127.0.0.1:{site.server_address[1]}/", "text": open("root.json").read(), "gateway": G, "hash": tx["hash"], "from": tx["from"],
               "mode": MODE, "in": IN, "pending": PENDING, "chromium": shutil.which("chromium")}
    bad = 0
    for _ in range(ROUNDS):
        got = json.loads(subprocess.check_output(["node", "drive.mjs", json.dumps(options)], timeout=60))
        print(got, flush=True)
        bad += any(r != "answered" or ms > (2000 if MODE == "blocks" else 5000) for r, ms in got["stored"])
    verdict(int(bad > 0), f"stored data was refused or held up in {bad} of {ROUNDS} pages")


main(run, js=True, npm=["playwright-core@1.66.1"])
