#!/usr/bin/env python3
"""In Chromium, N receipts at once through a gateway that takes DELAY s for each.
CONTROL=1: the same receipts, by block number."""
from lib import *
N,DELAY=int(os.environ.get("N",12)),float(os.environ.get("DELAY",2.8))
JSC="""import {chromium} from "playwright-core"; const o = JSON.parse(process.argv[2]);
const b = await chromium.launch({executablePath: o.chromium, args: ["--disable-gpu"]}), p = await b.newPage(); await p.goto(o.site); let bad=0;
for (let round=0;round<3;round++){
const got = await p.evaluate(async (o) => {
  const P = await (await import("/node_modules/tracewell/src/index.js")).createProvider({root: o.text, gateways: [o.G]});
  await P.request({method:"eth_blockNumber"}); const t=Date.now();
  const ask = (method, ...params) => P.request({method, params}).then((r) => Date.now()-t, (e) => e.data?.reason??e.message);
  const poll = o.every && setInterval(()=>ask("eth_blockNumber"),o.every);
  const got = await Promise.all(o.hashes.map(h=>ask(o.control?"eth_getBlockReceipts":"eth_getTransactionReceipt",h))); clearInterval(poll); P.close(); return got;
}, o); console.log(JSON.stringify(got)); bad+=got.filter(x=>typeof x=="string").length; await p.waitForTimeout(3000);}
await b.close(); process.exit(bad?11:10)"""
def run():
    net=devnet(blocks=2); A=net["archive_rpc"]; hs=[mine(net,"0x00",gas=100000)[1][0] for _ in range(N)]; call(A,"larchain_mine",130); time.sleep(2); settle(net); G=gateway(net)[1]
    for h in hs: assert call(G,"eth_getTransactionReceipt",h)
    if CONTROL: hs=[call(G,"eth_getTransactionReceipt",h)["blockNumber"] for h in hs]
    def slow(h):
        r=json.loads(h.rfile.read(int(h.headers["Content-Length"]))); a=json.dumps(post(G,r)).encode()
        if r["method"]!="tracewell_getCheckpoint": time.sleep(DELAY)
        try: h.send_response(200); h.end_headers(); h.wfile.write(a)
        except OSError: pass
    http.server.ThreadingHTTPServer.request_queue_size=256
    site=http.server.ThreadingHTTPServer(("127.0.0.1",0),type("H",(http.server.SimpleHTTPRequestHandler,),{"do_POST":slow,"log_message":lambda *_:None})); threading.Thread(target=site.serve_forever,daemon=True).start()
    u=f"http://127.0.0.1:{site.server_address[1]}/"; open("b.mjs","w").write(JSC)
    code=subprocess.run(["node","b.mjs",json.dumps(dict(G=u,site=u,text=open(net["root"]).read(),hashes=hs,control=CONTROL,every=int(os.environ.get("EVERY",0)),chromium=shutil.which("chromium")))]).returncode
    verdict({10:0,11:1}.get(code,2),"see above")
main(run,js=True,npm=["playwright-core@1.66.1"])
