// ethers and viem follow new events on their defaults, over HTTP, over WebSocket and through the provider. The network is the tests' own.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ethers } from "ethers";
import * as viem from "viem";
import { createProvider } from "../../js/src/index.js";
import { cast, rpc, scratch } from "./harness.mjs";

/** $EVENTS_JUMP sets how many blocks become final at once. */
const jump = Number(process.env.EVENTS_JUMP ?? 300);
const signature = "event Transfer(address indexed from, address indexed to, uint256 value)", event = viem.parseAbiItem(signature);
const hex = (n) => `0x${n.toString(16)}`;
const place = (log) => `${Number(log.blockNumber)}:${Number(log.logIndex ?? log.index)}`;
const stop = (child) => child.kill() && once(child, "exit");

let devnet, net, root, address;

before(async () => {
  const dir = join(scratch, "net"), manifest = join(dir, "devnet.json");
  devnet = spawn(process.env.TRACEWELL, ["devnet", "--dir", dir, "--peers", "10", "--blocks", "10", "--block-interval", "0"], { stdio: "ignore" });
  while (!existsSync(manifest)) await sleep(200), assert.equal(devnet.exitCode, null, "the devnet has ended");
  net = JSON.parse(readFileSync(manifest, "utf8"));
  root = readFileSync(net.root, "utf8");
  const logs = await rpc(net.archive_rpc, "eth_getLogs", { fromBlock: "0x1", toBlock: "0xa", topics: [viem.toEventSelector(event)] });
  const counts = new Map();
  for (const log of logs.filter(({ topics }) => topics.length === 3)) counts.set(log.address, (counts.get(log.address) ?? 0) + 1);
  [address] = [...counts].sort((a, b) => b[1] - a[1])[2];
});

after(() => stop(devnet));

const final = async () => Number((await rpc(net.archive_rpc, "eth_getBlockByNumber", "finalized", false)).number);

/** Gives the places of the token's transfers from a block to the newest final one, by the node's own scan. */
async function transfers(from) {
  const places = [];
  for (const last = await final(); from <= last; from += 500) {
    const filter = { fromBlock: hex(from), toBlock: hex(Math.min(from + 499, last)), address, topics: [viem.toEventSelector(event)] };
    places.push(...(await rpc(net.archive_rpc, "eth_getLogs", filter)).map(place));
  }
  return places;
}

async function mine(blocks) {
  for (; blocks > 0; blocks -= 2000) await rpc(net.archive_rpc, "larchain_mine", Math.min(blocks, 2000));
}

/** Mines a block now and then, since ethers polls a filter only after a new one. */
async function until(done) {
  for (let waited = 0; !done(); waited++) {
    assert(waited < 1200 + 2 * jump, "the events did not come");
    await sleep(100);
    if (waited % 40 === 39) await mine(1);
  }
}

/** Gives each library on each way to a gateway. */
async function clients(t, url) {
  const socket = url.replace("http", "ws"), verifying = await Promise.all([0, 1].map(() => createProvider({ root, gateways: [url] })));
  const byEthers = { HTTP: new ethers.JsonRpcProvider(url), WebSocket: new ethers.WebSocketProvider(socket), provider: new ethers.BrowserProvider(verifying[0]) };
  const transports = { HTTP: viem.http(url), WebSocket: viem.webSocket(socket), provider: viem.custom(verifying[1]) };
  const byViem = Object.fromEntries(Object.entries(transports).map(([way, transport]) => [way, viem.createPublicClient({ transport })]));
  const ends = [];
  t.after(async () => {
    for (const end of ends) await end();
    await sleep(500); // the libraries do not wait for their last requests
    (await byViem.WebSocket.transport.getRpcClient()).close();
    for (const provider of Object.values(byEthers)) await provider.destroy();
    for (const provider of verifying) provider.close();
  });
  return { byEthers, byViem, verifying, ends };
}

test("on() and watchEvent give each event once, in order, also after a jump", async (t) => {
  const { byEthers, byViem, verifying, ends } = await clients(t, net.rpc), first = (await final()) + 1, seen = {}, heads = {};
  for (const way of ["HTTP", "WebSocket", "provider"]) {
    const [one, other] = [(seen[`ethers by ${way}`] = []), (seen[`viem by ${way}`] = [])], contract = new ethers.Contract(address, [signature], byEthers[way]);
    await contract.on("Transfer", (from, to, value, { log }) => one.push(place(log)));
    ends.push(() => contract.removeAllListeners(), byViem[way].watchEvent({ address, event, onLogs: (logs) => other.push(...logs.map(place)) }));
  }
  const [logs, blocks] = await Promise.all([["logs", { address, topics: [viem.toEventSelector(event)] }], ["newHeads"]].map((params) => verifying[0].request({ method: "eth_subscribe", params })));
  [seen.messages, heads.messages, heads.ethers] = [[], [], []];
  verifying[0].on("message", ({ type, data: { subscription, result } }) => {
    assert.equal(type, "eth_subscription");
    if (subscription === logs) seen.messages.push(place(result));
    if (subscription === blocks) heads.messages.push(Number(result.number));
  });
  await byEthers.WebSocket.on("block", (number) => heads.ethers.push(number));
  ends.push(() => byEthers.WebSocket.removeAllListeners());
  await sleep(6000); // viem makes its filter at its first poll

  for (const blocks of [3, jump]) {
    await mine(blocks);
    const [last, { length }] = [await final(), await transfers(first)];
    await until(() => Object.values(seen).every((list) => list.length >= length) && Object.values(heads).every((list) => list.at(-1) >= last));
  }
  await sleep(4500); // for any event that would come twice
  const want = await transfers(first);
  assert(want.length > jump);
  for (const [name, list] of Object.entries(seen)) assert.deepEqual(list, want.slice(0, list.length), name);
  for (const [name, list] of Object.entries(heads)) assert.deepEqual(list, list.map((_, i) => first + i), name);
  assert.equal(await verifying[0].request({ method: "eth_unsubscribe", params: [logs] }), true);
});

test("queryFilter(), getLogs and cast logs read the whole chain", async (t) => {
  const { byEthers, byViem } = await clients(t, net.rpc), want = await transfers(1);
  while (Number(await rpc(net.rpc, "eth_blockNumber")) < (await final())) await sleep(200);
  // A rare sender, since a devnet's few peers are slow to excerpt hundreds of blocks.
  const all = await new ethers.Contract(address, [signature], byEthers.HTTP).queryFilter("Transfer", 0, 20), { from } = all.at(-1).args;
  assert.deepEqual(all.map(place), want.slice(0, all.length));
  const own = (await rpc(net.archive_rpc, "eth_getLogs", { fromBlock: "0x0", toBlock: "finalized", address, topics: all.at(-1).topics.slice(0, 2) })).map(place);
  for (const way of ["HTTP", "WebSocket", "provider"]) {
    const contract = new ethers.Contract(address, [signature], byEthers[way]);
    assert.deepEqual((await contract.queryFilter(contract.filters.Transfer(from))).map(place), own, way);
    assert.deepEqual((await byViem[way].getLogs({ address, event, args: { from }, fromBlock: 0n })).map(place), own, way);
  }
  for (const url of [net.rpc, net.rpc.replace("http", "ws")]) {
    const { stdout, stderr } = cast("logs", "--from-block", "0", "--address", address, "--json", "--rpc-url", url, signature.slice("event ".length), from);
    assert.deepEqual(JSON.parse(stdout || assert.fail(stderr)).map(place), own, url);
  }
});

test("a gateway's restart loses no event, and a provider repeats none, beside a silent gateway", async (t) => {
  const start = async (listen) => {
    const child = spawn(process.env.TRACEWELL, ["gateway", "--root", net.root, "--state", scratch, "--listen", listen], { stdio: ["ignore", "pipe", "ignore"] });
    return { child, url: (await once(createInterface(child.stdout), "line"))[0] };
  };
  let { child, url } = await start("127.0.0.1:0");
  const silent = createServer(() => {});
  await once(silent.listen(0, "127.0.0.1"), "listening");
  const verifying = await createProvider({ root, gateways: [url, `http://127.0.0.1:${silent.address().port}`] });
  t.after(() => (verifying.close(), silent.closeAllConnections(), silent.close(), stop(child)));
  const filter = { address, topics: [viem.toEventSelector(event)] }, first = (await final()) + 1, seen = { gateway: [], provider: [], messages: [] };
  const ways = { gateway: (...args) => rpc(url, ...args), provider: (method, ...params) => verifying.request({ method, params }) };
  const [gateway, provider] = await Promise.all([ways.gateway("eth_newFilter", filter), ways.provider("eth_newFilter", filter), ways.provider("eth_subscribe", "logs", filter)]);
  verifying.on("message", ({ data }) => seen.messages.push(place(data.result)));
  const catchUp = async () => {
    const want = await transfers(first);
    for (const deadline = Date.now() + 120_000; !Object.values(seen).every((list) => list.at(-1) === want.at(-1)); await sleep(200)) {
      assert(Date.now() < deadline, "the events did not come");
      for (const [way, id] of Object.entries({ gateway, provider })) {
        seen[way].push(...(await ways[way]("eth_getFilterChanges", id).catch((error) => (assert.equal(error.code, -32002, error), []))).map(place));
      }
    }
    return want;
  };
  await mine(5);
  await catchUp();
  child.kill("SIGKILL");
  await once(child, "exit");
  await mine(5);
  ({ child } = await start(new URL(url).host));
  const want = await catchUp();
  assert.deepEqual({ ...seen, gateway: [...new Set(seen.gateway)] }, { gateway: want, provider: want, messages: want });
});
