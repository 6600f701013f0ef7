// Times what JavaScript adds to a gateway's search for 80 to 130 logs over the whole chain: line.mjs DEVNET_DIR
// A local server replays the gateway's answers, compressed, as over a line of 50 Mbit/s and 100 ms whose window doubles from 14 KB.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { createProvider } from "../../js/src/index.js";

const net = JSON.parse(readFileSync(`${process.argv[2]}/devnet.json`)), root = readFileSync(net.root, "utf8"), hex = (n) => `0x${n.toString(16)}`;
const post = async (call) => (await fetch(net.rpc, { method: "POST", body: JSON.stringify({ jsonrpc: "2.0", id: 1, ...call }) })).text();
const ask = async (method, ...params) => JSON.parse(await post({ method, params })).result ?? [];
const newest = Number(await ask("eth_blockNumber")), counts = new Map(), sample = 100;
for (const { address } of await ask("eth_getLogs", { fromBlock: hex(newest - sample + 1) })) counts.set(address, (counts.get(address) ?? 0) + 1);
const filters = [];
for (const [address, count] of counts) {
  const filter = { fromBlock: "0x0", address }, likely = Math.abs((count * newest) / sample - 105) < 45;
  if (likely && filters.length < 20 && Math.abs((await ask("eth_getLogs", filter)).length - 105) <= 25) filters.push(filter);
}

const replies = new Map();
let delayed = false, bytes = 0;
const server = createServer(async (request, response) => {
  const call = await json(request), key = JSON.stringify(call);
  if (!replies.has(key)) replies.set(key, gzipSync(await post(call), { level: 1 }));
  const reply = replies.get(key);
  if (delayed) await sleep(100 * Math.ceil(Math.log2(1 + reply.length / 14_000)) + (8 * reply.length) / 50_000), (bytes += reply.length);
  response.writeHead(200, { "Content-Encoding": "gzip" }).end(reply);
});
await once(server.listen(0, "127.0.0.1"), "listening");
for (delayed of [false, true]) {
  const provider = await createProvider({ root, gateways: [`http://127.0.0.1:${server.address().port}`], timeout: 60_000 }), times = [];
  await provider.request({ method: "debug_traceTransaction", params: [net.sample_tx, { tracer: "callTracer" }] });
  bytes = 0;
  for (const filter of filters) {
    const began = performance.now();
    await provider.request({ method: "eth_getLogs", params: [filter] });
    times.push(Math.round(performance.now() - began));
  }
  if (delayed) console.log(`${newest} blocks, ${Math.round(bytes / 1000 / filters.length)} KB each, in ms:`, times.sort((a, b) => a - b).join(" "));
  provider.close();
}
server.close().closeAllConnections();
