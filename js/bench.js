// Times the package against a running devnet, after `node build.js`:
//
//   node bench.js DEVNET_DIR
//
// At first a local server replays the gateway's answers, so the times are those of the package alone. Then the gateway itself answers.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { createProvider } from "./src/index.js";

const devnet = JSON.parse(readFileSync(join(process.argv[2], "devnet.json"), "utf8"));
const root = readFileSync(devnet.root, "utf8");

/** @type {(method: string, ...params: unknown[]) => Promise<string>} */
const ask = async (method, ...params) => (await fetch(devnet.rpc, { method: "POST", body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }) })).text();

const replies = new Map();
const hashes = [];
const newest = Number(JSON.parse(await ask("eth_blockNumber")).result);
for (let number = 1; number <= Math.min(newest, 60); number++) {
  const { transactions } = JSON.parse(await ask("eth_getBlockByNumber", `0x${number.toString(16)}`, false)).result;
  if (transactions.length > 0) hashes.push(transactions[(number * 7919) % transactions.length]);
  for (const target of [String(number), hashes.at(-1)]) replies.set(target, await ask("tracewell_getEvidence", target));
}
const server = createServer(async (request, response) => response.end(replies.get(/** @type {any} */ (await json(request)).params[0])));
await once(server.listen(0, "127.0.0.1"), "listening");
const gateways = [`http://127.0.0.1:${/** @type {any} */ (server.address()).port}`];

/** @type {(name: string, requests: { method: string, params: any[] }[]) => Promise<void>} */
async function time(name, requests) {
  let start = performance.now();
  const provider = await createProvider({ root, gateways });
  const created = performance.now() - start;
  const times = [];
  for (const request of requests) {
    start = performance.now();
    await provider.request(request);
    times.push(performance.now() - start);
  }
  provider.close();
  const [first, ...rest] = times.map(Math.round);
  rest.sort((a, b) => a - b);
  const at = (/** @type {number} */ share) => rest[Math.floor(share * (rest.length - 1))];
  console.log(`${name}: start ${Math.round(created)} ms, first ${first}, then median ${at(0.5)}, p90 ${at(0.9)}, worst ${at(1)}`);
}

const tracer = { tracer: "callTracer" };
await time("a transaction", hashes.map((hash) => ({ method: "debug_traceTransaction", params: [hash, tracer] })));
await time("a block", hashes.map((_, i) => ({ method: "debug_traceBlockByNumber", params: [`0x${(i + 1).toString(16)}`, tracer] })));
const sizes = hashes.map((hash) => Math.round((replies.get(hash).length * 3) / 4000)).toSorted((a, b) => a - b);
console.log(`a transaction's evidence: median ${sizes[sizes.length >> 1]} KB, largest ${sizes.at(-1)} KB`);
server.close();

for (const [providers, width] of [[1, 1], [1, 8], [3, 24]]) {
  const all = await Promise.all(Array.from({ length: providers }, () => createProvider({ root, gateways: [devnet.rpc] })));
  const start = performance.now();
  let next = 1;
  await Promise.all(Array.from({ length: width }, async (_, i) => {
    while (next <= newest) await all[i % providers].request({ method: "debug_traceBlockByNumber", params: [`0x${(next++).toString(16)}`, tracer] });
  }));
  console.log(`${width} requests at a time, on ${providers} providers: ${Math.round((1000 * newest) / (performance.now() - start))} whole blocks a second`);
  for (const provider of all) provider.close();
}
