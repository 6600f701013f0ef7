// Times traces at a gateway of its own, alone and beside each flood, and prints its peak memory: flood.mjs PROGRAM DEVNET_DIR
// It takes "ws" from test/clients, so run "npm ci" there first.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, Worker, workerData } from "node:worker_threads";

const WebSocket = createRequire(new URL("../../test/clients/", import.meta.url))("ws");
const body = (method, ...params) => JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }), hex = (n) => `0x${n.toString(16)}`;
const agent = new Agent({ keepAlive: true }), stranger = "127.0.0.2";
const post = (url, json, localAddress) => new Promise((resolve, reject) => {
  request(url, { method: "POST", agent, localAddress }, (response) => text(response).then(JSON.parse).then(resolve, reject)).on("error", reject).end(json);
});

/** Keeps 300 sockets open, or tries to. */
const sockets = (url, opened) => Array.from({ length: 300 }, async () => {
  for (; ; await sleep(1000)) {
    const socket = new WebSocket(url.replace("http", "ws"), { localAddress: stranger }).on("error", () => {}).on("open", () => opened(socket));
    await new Promise((resolve) => socket.on("close", resolve));
  }
});
const everything = body("eth_subscribe", "logs", { fromBlock: "0x1" }), many = (socket, count, json) => Array.from({ length: count }, () => socket.send(json));
const floods = {
  nothing() {},
  "idle subscriptions": (url) => sockets(url, (socket) => many(socket, 200, body("eth_subscribe", "logs", { address: `0x${"11".repeat(20)}` }))),
  "all logs, unread": (url) => sockets(url, (socket) => (many(socket, 20, everything), socket.pause())),
  "all logs, read slowly": (url) => sockets(url, (socket) => (many(socket, 20, everything), socket.on("message", () => socket.isPaused || (socket.pause(), setTimeout(() => socket.resume(), 2000))))),
  "long traces, unread": (url) => sockets(url, (socket) => (many(socket, 40, body("debug_traceBlockByNumber", "0x5", {})), socket.pause())),
  "long traces, unread, by HTTP": (url) => Array.from({ length: 512 }, () => request(url, { method: "POST", agent, localAddress: stranger }, () => {}).on("error", () => {}).end(body("debug_traceBlockByNumber", "0x5", {}))),
  "long traces, unread, by HTTP, renewed": (url) => Array.from({ length: 512 }, async () => {
    for (; ; await sleep(1000)) {
      const asked = request(url, { method: "POST", agent, localAddress: stranger }, () => {}).on("error", () => {}).end(body("debug_traceBlockByNumber", "0x5", {}));
      await Promise.race([new Promise((resolve) => asked.on("close", resolve)), sleep(3000)]);
      asked.destroy();
    }
  }),
  "long messages": (url) => sockets(url, (socket) => socket.send(" ".repeat(4 << 20), { fin: false, mask: true })),
  filters: (url) => Array.from({ length: 8 }, async () => {
    for (;;) {
      const ids = await post(url, `[${Array(500).fill(body("eth_newBlockFilter"))}]`, stranger).catch(() => []);
      await post(url, `[${ids.map?.(({ result }) => body("eth_getFilterChanges", result))}]`, stranger).catch(() => {});
    }
  }),
};

if (!isMainThread) floods[workerData.name](workerData.url);
else {
  const [program, dir] = process.argv.slice(2), net = JSON.parse(readFileSync(`${dir}/devnet.json`));
  const newest = Number((await post(net.rpc, body("eth_blockNumber"))).result), hashes = [];
  for (let n = 1; n <= newest; n++) hashes.push((await post(net.rpc, body("eth_getTransactionByBlockNumberAndIndex", hex(n), "0x3"))).result?.hash ?? net.sample_tx);
  process.on("exit", () => gateway?.kill());
  let gateway;
  for (const name of Object.keys(floods).filter((one) => one.match(process.env.FLOOD))) {
    gateway = spawn(program, ["gateway", "--root", net.root, "--state", `${dir}/flooded`, "--listen", "127.0.0.1:0"], { stdio: ["ignore", "pipe", "inherit"] });
    const [url] = await once(createInterface(gateway.stdout), "line"), flood = new Worker(new URL(import.meta.url), { workerData: { name, url } });
    await sleep(3000);
    const asked = [], reasons = new Set();
    for (let i = 0; i < 300; i++, await sleep(40)) {
      const began = performance.now();
      asked.push(post(url, body("debug_traceTransaction", hashes[(i * 7) % newest], { tracer: "callTracer" })).then(({ result, error }) => (result ? performance.now() - began : (reasons.add(error.message), Infinity)), () => Infinity));
    }
    const times = (await Promise.all(asked)).sort((a, b) => a - b).map(Math.round), peak = readFileSync(`/proc/${gateway.pid}/status`, "utf8").match(/VmHWM:\s*(\d+)/)[1] >> 10;
    console.log(`${name}: traces ${times[150]} / ${times[296]} ms, ${times.filter((ms) => ms === Infinity).length} refused; ${peak} MB`, ...[...reasons].slice(0, 2));
    await flood.terminate();
    gateway.kill();
    await once(gateway, "exit");
  }
  agent.destroy();
}
