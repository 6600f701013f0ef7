// Times searches through each interface, on real processes on loopback: loopback.mjs PROGRAM GO_CLIENT NEW_FOLDER BLOCKS BLOCK_SCALE

import { execFileSync, spawn } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { existsSync, mkdirSync, openSync, readFileSync, statSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createProvider } from "../../js/src/index.js";

const [program, goClient, dir, count, scale] = process.argv.slice(2), blocks = Number(count), net = randomInt(130, 250);
mkdirSync(dir);
process.chdir(dir);
const children = [], hex = (n) => `0x${n.toString(16)}`, node = `http://127.${net}.0.1:18546`, gateway = `http://127.${net}.0.1:18545`;
const start = (name, line) => children.push(spawn(program, line.split(" "), { stdio: ["ignore", "ignore", openSync(`${name}.log`, "w")] }));
const run = (line) => execFileSync(program, `${line} --root root.json --state state`.split(" "), { maxBuffer: 1 << 30, stdio: "pipe" });
const until = async (ready) => { while (!ready()) await sleep(500); };
process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));
process.on("SIGTERM", () => process.exit(1));
const rpc = (url) => async (method, ...params) => {
  const { result, error } = await (await fetch(url, { method: "POST", headers: { "Content-Type": "application/json", Connection: "close" }, body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }) })).json();
  if (error) throw Object.assign(new Error(error.message), error);
  return result;
};

const peers = [1, 2, 3, 4, 5, 6].map((i) => `127.${net}.${i}.1:17846`);
start("node", `larchain node --seed 9 --blocks ${blocks} --block-scale ${scale} --block-interval 0 --listen ${new URL(node).host} --root-out root.json --shard-bits 8 --bootstrap ${peers}`);
await until(() => existsSync("root.json"));
peers.forEach((peer, i) => start(`peer${i}`, `peer --root root.json --data peer${i} --capacity 4GB --listen ${peer}`));
start("bridge", `bridge --root root.json --data bridge --source ${node}`);
await until(() => existsSync("bridge/progress.json") && ["stored", "indexed"].every((key) => {
  const [[first, last] = []] = JSON.parse(readFileSync("bridge/progress.json"))[key] ?? [];
  return first <= 1 && last >= blocks;
}));
children.pop().kill("SIGKILL");
console.log(`${blocks} blocks were stored in ${Math.round(process.uptime())} s`);
start("gateway", `gateway --root root.json --state gateway --listen ${new URL(gateway).host}`);
await sleep(3000);

const provider = await createProvider({ root: readFileSync("root.json", "utf8"), gateways: [gateway] });
const ways = { node: rpc(node), gateway: rpc(gateway), JavaScript: (method, ...params) => provider.request({ method, params }) };
const transfer = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef", whole = { fromBlock: "0x0", toBlock: hex(blocks) };
// Users have few transactions, so the longer lists are those of tokens.
const users = [], tokens = { "60 to 150": [], "1000 to 9000": [] }, seen = new Set();
for (let tries = 0; tries < 1500 && Object.values(tokens).some((list, i) => list.length < [8, 2][i]); tries++) {
  const block = hex(randomInt(1, blocks)), logs = await ways.node("eth_getLogs", { fromBlock: block, toBlock: block, topics: [transfer] }), log = logs[randomInt(logs.length || 1)];
  if (!log || seen.has(log.address) || log.topics.length !== 3) continue;
  seen.add(log.address);
  const { from } = await ways.node("eth_getTransactionByHash", log.transactionHash), word = `0x${from.slice(2).padStart(64, "0")}`;
  if (users.length < 8 && Number(await ways.node("eth_getTransactionCount", from, "latest")) < 50) users.push({ address: from, word, token: log.address, filter: { topics: [transfer, word] }, side: "fromAddress" });
  const { length } = await ways.node("eth_getLogs", { fromBlock: "0x0", toBlock: hex(blocks >> 2), address: log.address }).catch(() => []);
  for (const [i, [range, list]] of Object.entries(tokens).entries()) {
    const [least, most] = range.split(" to ").map(Number);
    if (4 * length >= least && 4 * length <= most && list.length < [8, 2][i]) list.push({ address: log.address, filter: { address: log.address }, side: "toAddress" });
  }
}

const report = (name, times, note = "") => console.log(`${name}: median ${times.sort((a, b) => a - b)[times.length >> 1]?.toFixed(0)} ms, worst ${times.at(-1)?.toFixed(0)} ${note}`);
async function time(name, cases, ask) {
  const times = [], sizes = [];
  for (const one of cases) {
    const began = performance.now();
    sizes.push(await (async () => ask(one))().then((result) => result.length ?? result, (error) => error.data?.reason ?? error.message));
    times.push(performance.now() - began);
  }
  report(name, times, `(${sizes})`);
}

for (const [range, list] of Object.entries({ users, ...tokens })) {
  console.log(range);
  for (const [way, ask] of Object.entries(ways)) {
    await time(`  eth_getLogs, ${way}`, list, ({ filter }) => ask("eth_getLogs", { ...whole, ...filter }));
    await time(`  trace_filter, ${way}`, list.slice(0, 3), ({ address, side }) => ask("trace_filter", { ...whole, [side]: [address] }));
  }
  await time("  history --json", list, ({ address }) => run(`history --json ${address}`).toString().trim().split("\n"));
  await time("  history", list, ({ address }) => run(`history ${address}`));
  await time("  history --evidence", list, ({ address }) => (run(`history --json --evidence ${address} ${address}`), statSync(address).size));
  await time("  verify", list, ({ address }) => run(`verify --json ${address}`));
  report("  History, Go", execFileSync(goClient, ["root.json", "state", ...list.map(({ address }) => address)]).toString().trim().split("\n").map(Number));
}
for (const [way, ask] of Object.entries(ways)) {
  await time(`an absent hash, ${way}`, users, async () => (await ask("eth_getTransactionByHash", `0x${randomBytes(32).toString("hex")}`)) ?? 0);
  await time(`balanceOf, ${way}`, users, ({ token, word }) => ask("eth_call", { to: token, data: `0x70a08231${word.slice(2)}` }, hex(randomInt(blocks))));
  await time(`every transfer, ${way}`, [0], () => ask("eth_getLogs", { ...whole, topics: [transfer] }).catch((error) => (console.log(`  ${error.message}`), 0)));
}
process.exit(0);
