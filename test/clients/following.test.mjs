// ethers, viem and web3.js follow events and wait for receipts on their defaults, through faults. The network is the tests' own.
// $FOLLOW_MINUTES repeats the faults for so long, adds blocks that are slow to replay, and has 200 callers wait on a chain of a block a second.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as viem from "viem";
import { rpc, scratch } from "./harness.mjs";

const minutes = Number(process.env.FOLLOW_MINUTES ?? 0);
const manual = [...readFileSync(new URL("../../docs/events.md", import.meta.url), "utf8").matchAll(/```js\n([^]*?)```/g)].slice(1).map(([, code]) => code).join("");
const hex = (n) => `0x${n.toString(16)}`;
const stop = (child, signal = "SIGKILL") => child.exitCode === null && child.signalCode === null && child.kill(signal) && once(child, "exit");

// The first emits as many empty logs as its input says. The second hashes until its gas is nearly gone.
const code = { logger: "5f355b8015610014575f5fa060019003610002565b00", burner: `5b${"5f5f2050".repeat(100)}6123285a115f5700` };

const dir = join(scratch, "followed");
let devnet, net, from;

const node = (...args) => rpc(net.archive_rpc, ...args);
const send = (...txs) => node("larchain_sendBlock", txs.map((tx) => ({ from, ...tx })));
const final = async () => Number((await node("eth_feeHistory", 1, "finalized")).oldestBlock);

async function until(what, done) {
  for (const deadline = Date.now() + 300_000; !(await done()); await sleep(100)) assert(Date.now() < deadline, what());
}

async function stored() {
  const block = await final(), progress = () => JSON.parse(readFileSync(join(dir, "bridge", "progress.json"), "utf8"));
  await until(() => "the bridge is behind", () => [progress().stored, progress().indexed].every((ranges) => ranges?.[0]?.[1] >= block));
}

before(async () => {
  const manifest = join(dir, "devnet.json");
  devnet = spawn(process.env.TRACEWELL, ["devnet", "--dir", dir, "--peers", "6", "--blocks", "5", "--block-interval", "0"], { stdio: "ignore" });
  while (!existsSync(manifest)) await sleep(200), assert.equal(devnet.exitCode, null, "the devnet has ended");
  net = JSON.parse(readFileSync(manifest, "utf8"));
  [from] = await node("eth_accounts");
});

after(() => stop(devnet, "SIGTERM"));

test("viem's waits for a receipt succeed while the chain grows", async (t) => {
  const hashes = await send(...Array(minutes ? 200 : 10).fill({ to: `0x${"77".repeat(20)}`, value: "0x1" }));
  const waits = Promise.allSettled(hashes.map(async (hash, i) => {
    await sleep(21 * i);
    return viem.createPublicClient({ transport: viem.http(net.rpc) }).waitForTransactionReceipt({ hash, ...(!minutes && { timeout: 0 }) });
  }));
  if (minutes) await node("larchain_setInterval", 1000), t.after(() => node("larchain_setInterval", 0));
  else for (let mined = 0; mined < 128; mined += 4) await node("larchain_mine", 4), await stored();
  assert.deepEqual((await waits).map(({ value, reason }) => value?.transactionHash ?? reason.message), hashes);
});

/** What each listener runs. It calls log() with each event, and told() when it learns that its stream has ended. */
const listeners = {
  "the manual's loop, by ethers": "for await (const l of follow(byEthers(new ethers.JsonRpcProvider(lossy)), { address }, first)) log(l);",
  "the manual's loop, by viem": "for await (const l of follow(byViem(viem.createPublicClient({ transport: viem.http(lossy) })), { address }, first)) log(l);",
  "the manual's loop, by web3.js": "for await (const l of follow(byWeb3(new Web3(lossy)), { address }, first)) log(l);",
  "ethers by HTTP": "await new ethers.JsonRpcProvider(url).on({ address }, log);",
  "viem by HTTP": "viem.createPublicClient({ transport: viem.http(url) }).watchEvent({ address, onLogs: (logs) => logs.forEach(log) });",
  "viem by WebSocket, which polls for a fromBlock": `viem.createPublicClient({ transport: viem.webSocket(ws) })
    .watchEvent({ address, fromBlock: BigInt(first), onLogs: (logs) => logs.forEach(log) });`,
  "ethers by WebSocket": "const p = new ethers.WebSocketProvider(ws); p.websocket.on('close', told); await p.on({ address }, log);",
  "viem by WebSocket": "viem.createPublicClient({ transport: viem.webSocket(ws) }).watchEvent({ address, onLogs: (logs) => logs.forEach(log), onError: told });",
  "web3.js by WebSocket": `const web3 = new Web3(ws), s = await web3.eth.subscribe("logs", { address, fromBlock: viem.toHex(first - 1) });
    s.on("data", log); web3.provider.SocketConnection.on("close", told); web3.provider.on("error", told);`,
};

function listen(t, body, given) {
  const script = `import { ethers } from "ethers"; import * as viem from "viem"; import { Web3 } from "web3";
    const { url, lossy, address, first } = ${JSON.stringify(given)}, ws = url.replace("http", "ws");
    const log = (l) => console.log("event", Number(l.blockNumber) + ":" + Number(l.logIndex ?? l.index)), told = () => console.log("event told");
    ${manual}\n${body}`;
  const child = spawn(process.execPath, ["--input-type=module", "-e", script], { cwd: new URL(".", import.meta.url), stdio: ["ignore", "pipe", "ignore"] }), lines = [];
  createInterface(child.stdout).on("line", (line) => line.startsWith("event ") && lines.push(line.slice("event ".length)));
  t.after(() => stop(child));
  return lines;
}

/** Passes calls on, and drops every third answer that has events. */
async function lossyProxy(t, url) {
  let answers = 0;
  const server = createServer(async (request, response) => {
    try {
      const body = Buffer.concat(await request.toArray());
      const text = await (await fetch(url, { method: "POST", headers: { "Content-Type": "application/json" }, body })).text();
      assert(!text.includes("logIndex") || text.length > 1e6 || ++answers % 3 > 0);
      response.setHeader("Content-Type", "application/json").end(text);
    } catch {
      response.destroy();
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => (server.closeAllConnections(), server.close()));
  return `http://127.0.0.1:${server.address().port}`;
}

test("no event is lost in silence through pauses, kills, silent peers and large blocks", async (t) => {
  const at = {};
  for (const [name, runtime] of Object.entries(code)) {
    const [hash] = await send({ input: `0x61${(runtime.length / 2).toString(16).padStart(4, "0")}80600a5f395ff3${runtime}` });
    at[name] = (await node("eth_getTransactionReceipt", hash)).contractAddress;
  }
  // The blocks are made 128 ahead of their turn, and the receipts say what each has.
  const want = [], made = [], logs = (count) => ({ to: at.logger, input: viem.toHex(count, { size: 32 }) });
  const make = async (...txs) => {
    const hashes = (await send(...txs)).filter((_, i) => txs[i].to === at.logger), receipts = [];
    for (const hash of hashes) receipts.push(await node("eth_getTransactionReceipt", hash));
    made.push(receipts.flatMap((receipt) => receipt.logs.map((l) => `${Number(l.blockNumber)}:${Number(l.logIndex)}`)));
  };
  const first = Number(await node("eth_blockNumber")) + 1, roundBlocks = 24;
  const makeNext = () => {
    const place = made.length % roundBlocks;
    if (place === 4 && (minutes || made.length === place)) return make(logs(35_000), ...(minutes && made.length === place ? [logs(65_000), logs(65_000)] : []));
    if (place === 6 && minutes) return make(logs(1), ...Array(9).fill({ to: at.burner, gas: hex(30_000_000) }));
    return make(logs(2));
  };
  while (made.length < 128) await makeNext();
  await until(() => "the blocks are not final", async () => (await final()) === first - 1);
  await stored();
  const grow = async (blocks) => {
    for (; blocks > 0; blocks--) {
      await makeNext();
      for (const event of made[made.length - 129]) want.push(event);
    }
  };

  let gateway, url = "http://127.0.0.1:0";
  const startGateway = async () => {
    gateway = spawn(process.env.TRACEWELL, ["gateway", "--root", net.root, "--state", join(scratch, "follower"), "--listen", new URL(url).host], { stdio: ["ignore", "pipe", "ignore"] });
    [url] = await once(createInterface(gateway.stdout), "line");
  };
  const peers = (signal) => net.peers.forEach(({ pid }) => process.kill(pid, signal));
  await startGateway();
  t.after(() => (peers("SIGCONT"), stop(gateway)));
  const given = { url, lossy: await lossyProxy(t, url), address: at.logger, first };
  const seen = Object.entries(listeners).map(([name, body]) => ({ name, lines: listen(t, body, given) }));
  const answered = async (method) => (({ calls = 0, errors = 0 } = {}) => calls - errors)((await (await fetch(`${url}/status`)).json()).methods[method]);
  await until(() => "the listeners have not begun", async () => (await answered("eth_subscribe")) >= 3 && (await answered("eth_newFilter")) >= 6);

  /** Waits until each stream has come so far, or has said that it has ended. The chain goes on, since ethers polls a filter only after a new block. */
  const catchUp = async () => {
    const last = want.at(-1), behind = () => seen.filter(({ lines }) => !lines.includes(last) && !lines.includes("told")).map(({ name }) => name);
    let waits = 0;
    await until(() => `${behind().join(", ")} did not get ${last}`, async () => behind().length === 0 || void (++waits % 60 === 0 && (await grow(1))));
  };
  const faults = [
    async function largeBlocks() {
      await grow(8);
    },
    async function pause() {
      gateway.kill("SIGSTOP");
      await grow(2);
      await sleep(15_000); // viem polls every 4 s, and gives up after 10
      gateway.kill("SIGCONT");
    },
    async function silentPeers() {
      peers("SIGSTOP");
      await grow(2);
      await sleep(9000);
      peers("SIGCONT");
    },
    async function restart() {
      await stop(gateway, want.length % 4 ? "SIGTERM" : "SIGKILL");
      await grow(2);
      await startGateway();
    },
  ];
  const began = Date.now();
  do {
    for (const fault of faults) await fault(), await catchUp();
  } while (Date.now() < began + 60_000 * minutes);

  const places = new Map(want.map((event, i) => [event, i]));
  for (const { name, lines } of seen) {
    // Between the ends that it was told of, a stream has no gap. Only a filter may go back, and the manual's loop hides that.
    let next = 0, repeats = 0, told = false;
    for (const line of lines) {
      if (line === "told") told = true;
      else if (places.get(line) < next && /HTTP|polls/.test(name)) repeats++;
      else assert(told ? places.get(line) >= next : places.get(line) === next, `${name} gave ${line} in place of ${want[next]}`), ([next, told] = [places.get(line) + 1, false]);
    }
    assert(next > 35_000 && (name.endsWith("WebSocket") || !lines.includes("told")), name);
    t.diagnostic(`${name}: ${lines.filter((line) => line !== "told").length - repeats} of ${want.length} events, and ${repeats} repeats`);
  }
});
