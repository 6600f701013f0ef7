// Histories, logs and absences on a network of their own, whose node is dead and a fifth of whose peers lie or deny.
// The reference is a scan of every block's traces and receipts. $HISTORY_BLOCKS sets the chain's length, and $HISTORY_CASES the searches of each kind.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { closeSync, existsSync, openSync, readdirSync, readFileSync, statSync, writeSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { rpc, scratch } from "./harness.mjs";

const blocks = Number(process.env.HISTORY_BLOCKS ?? 210), cases = Number(process.env.HISTORY_CASES ?? 200);
const hex = (n) => `0x${n.toString(16)}`;
const digest = (text) => `0x${createHash("sha256").update(text).digest("hex")}`;
let draws = 0;
const draw = (n) => Number(digest(`${draws++}`).slice(0, 12)) % n;
const pick = (list) => list[draw(list.length)];
/** Every other range is the whole chain. The others cut tables. */
const range = (i) => (i % 2 ? [draw(blocks + 1), draw(blocks + 1)].sort((a, b) => a - b) : [0, blocks]);

let child, net;
const txs = [], logs = [], writes = [];

async function scan(block) {
  const trace = (tracer, tracerConfig) => rpc(net.archive_rpc, "debug_traceBlockByNumber", hex(block), { tracer, tracerConfig });
  const [diffs, states, frames, receipts] = await Promise.all([
    trace("prestateTracer", { disableCode: true, diffMode: true }),
    trace("prestateTracer", { disableCode: true, disableStorage: true, includeEmpty: true }), trace("callTracer"), rpc(net.archive_rpc, "eth_getBlockReceipts", hex(block)),
  ]);
  const called = (frame) => [frame.to ?? [], ...(frame.calls ?? []).map(called)].flat();
  receipts.forEach((receipt, index) => {
    const topics = receipt.logs.flatMap((log) => log.topics).filter((topic) => /^0x0{24}/.test(topic)).map((topic) => `0x${topic.slice(26)}`);
    txs.push({ block, index, hash: receipt.transactionHash, names: [...Object.keys(states[index].result), ...called(frames[index].result), ...topics] });
    logs.push(...receipt.logs);
    const { pre, post } = diffs[index].result, zero = `0x${"0".repeat(64)}`;
    for (const address of Object.keys({ ...pre, ...post })) {
      const [before, after] = [pre, post].map((side) => side[address]?.storage ?? {});
      for (const slot of Object.keys({ ...before, ...after })) writes.push({ block, address, slot, change: `${receipt.transactionHash} ${before[slot] ?? zero} ${after[slot] ?? zero}` });
    }
  });
}

before(async () => {
  const dir = join(scratch, "net"), manifest = join(dir, "devnet.json");
  child = spawn(process.env.TRACEWELL, ["devnet", "--dir", dir, "--seed", "6", "--peers", "20", "--blocks", blocks, "--block-interval", "0", "--dishonest", "junk=0.1,deny=0.1"], { stdio: "ignore" });
  while (!existsSync(manifest)) await sleep(200), assert.equal(child.exitCode, null, "the devnet has ended");
  net = JSON.parse(readFileSync(manifest, "utf8"));
  for (let block = 1; block <= blocks; block++) await scan(block);
  for (const pid of [net.archive_pid, net.bridge_pid]) process.kill(pid, "SIGKILL");
});

after(() => child.kill() && once(child, "exit"));

async function inFours(cases, check) {
  const left = cases.entries();
  await Promise.all(Array.from({ length: 4 }, async () => {
    for (const [i, one] of left) await check(one, i);
  }));
}

async function history(address, [from, to], ...flags) {
  const args = ["history", "--root", net.root, "--state", join(scratch, "state"), "--json", "--from", from, "--to", to, ...flags, address];
  const { stdout } = await promisify(execFile)(process.env.TRACEWELL, args, { maxBuffer: 1 << 30 });
  const place = ({ block, index, hash }) => `${block}:${index} ${hash}`;
  const want = txs.filter((tx) => from <= tx.block && tx.block <= to && tx.names.includes(address));
  assert.deepEqual(stdout.split("\n").slice(0, -1).map((line) => place(JSON.parse(line))), want.map(place), args.join(" "));
}

/** Follows the gateway's advice, as an indexer does. */
async function getLogs(filter, from, to) {
  return rpc(net.rpc, "eth_getLogs", { ...filter, fromBlock: hex(from), toBlock: hex(to) }).catch(async (error) => {
    assert.equal(error.data?.reason, "too_large", error.message);
    return [...(await getLogs(filter, from, Number(error.data.to))), ...(await getLogs(filter, Number(error.data.to) + 1, to))];
  });
}

test(`the histories of ${cases} addresses equal a scan of every block`, async () => {
  const blocksOf = new Map();
  for (const tx of txs) for (const name of tx.names) blocksOf.set(name, (blocksOf.get(name) ?? new Set()).add(tx.block));
  const [[busiest, where]] = [...blocksOf].sort((a, b) => b[1].size - a[1].size);
  assert(where.size > 0.9 * blocks);
  const addresses = new Set([busiest, digest("nobody").slice(0, 42), digest("nobody else").slice(0, 42)]);
  while (addresses.size < cases) addresses.add(pick(pick(txs).names));
  await inFours([...addresses, busiest, busiest].map((address, i) => [address, range(i)]), (args) => history(...args));
});

test(`${cases} filters equal a scan of every block`, async () => {
  const allows = (wanted, value) => !wanted || [wanted].flat().includes(value);
  const filters = [{ topics: [logs[0].topics[0]] }, { address: digest("nobody").slice(0, 42) }];
  while (filters.length < cases) {
    const one = pick(logs), other = pick(logs), some = (own, another) => pick([null, null, own, own, [own, another ?? own]]);
    filters.push({ address: some(one.address, other.address), topics: one.topics.map((topic, i) => some(topic, other.topics[i])) });
  }
  await inFours(filters.map((filter, i) => [filter, ...range(i)]), async ([filter, from, to]) => {
    const want = logs.filter(({ blockNumber, address, topics }) => from <= Number(blockNumber) && Number(blockNumber) <= to &&
      allows(filter.address, address) && (filter.topics ?? []).every((wanted, i) => i < topics.length && allows(wanted, topics[i])));
    assert(JSON.stringify(await getLogs(filter, from, to)) === JSON.stringify(want), JSON.stringify({ filter, from, to }));
  });
});

test("the changes of 12 slots equal a scan of every block", async () => {
  await inFours(Array.from({ length: 12 }, (_, i) => [pick(writes), ...range(i)]), async ([{ address, slot }, from, to]) => {
    const args = ["history", "--root", net.root, "--state", join(scratch, "state"), "--json", "--from", from, "--to", to, address, slot];
    const { stdout } = await promisify(execFile)(process.env.TRACEWELL, args, { maxBuffer: 1 << 30 });
    const want = writes.filter((write) => write.address === address && write.slot === slot && from <= write.block && write.block <= to);
    assert.deepEqual(stdout.split("\n").slice(0, -1).map((line) => JSON.parse(line)).map(({ hash, before, after }) => `${hash} ${before} ${after}`), want.map(({ change }) => change), args.join(" "));
  });
});

test("an unknown hash is proved absent up to the newest block", async () => {
  for (let i = 0; i < 20; i++) {
    await assert.rejects(rpc(net.rpc, "debug_traceTransaction", digest(`unknown ${i}`)), { code: -32002, data: { reason: "not_found", through: blocks } });
    assert.equal(await rpc(net.rpc, "eth_getTransactionByHash", digest(`unknown ${i}`)), null);
  }
});

/** Asks for what exists. Each answer must be right, or else refused as unavailable. It returns how many hashes were found. */
async function askAmidFaults(some) {
  const histories = some.slice(0, 8).map((tx) => history(tx.names[0], [0, blocks], "--timeout", "3s").catch((error) => assert.match(`${error.code} ${error.stderr}`, /^3 .*refused: unavailable/s, error)));
  const found = some.map((tx) => rpc(net.rpc, "eth_getTransactionByHash", tx.hash).then(
    (got) => (assert.equal(Number(got.blockNumber), tx.block), true), (error) => assert.match(error.data.reason, /^(unavailable|invalid_proof)$/, error.message)));
  return (await Promise.all([...found, ...histories])).filter(Boolean).length;
}

test("no hash that exists is not_found from either side of a partition", async () => {
  for (const away of [net.peers.slice(0, 6), net.peers.slice(6), net.peers.slice(0, 17)]) {
    for (const peer of away) process.kill(peer.pid, "SIGSTOP");
    await askAmidFaults(Array.from({ length: 100 }, () => pick(txs))).finally(() => away.forEach((peer) => process.kill(peer.pid, "SIGCONT")));
  }
});

test("the index finds each transaction when all holders of its locator are dead", async () => {
  const files = net.peers.flatMap((peer) => readdirSync(peer.dir).filter((name) => name.endsWith(".data")).map((name) =>
    ({ peer, path: join(peer.dir, name), shard: name.split(".")[0], size: statSync(join(peer.dir, name), { throwIfNoEntry: false })?.size ?? 0 })));
  const copiesOf = (shard) => files.filter((file) => file.shard === shard);
  const { shard } = pick(files.filter((file) => file.shard.startsWith("locators")));
  const copies = copiesOf(shard).sort((a, b) => b.size - a.size), fullest = readFileSync(copies[0].path), bytesOf = (tx) => Buffer.from(tx.hash.slice(2), "hex");
  const orphans = txs.filter((tx) => fullest.includes(bytesOf(tx))).slice(0, 12);

  // The holders have blocks and pages too. So they die only while each of those keeps two whole, honest copies, and the others lose just the locators.
  const needed = [...new Set(files.map((file) => file.shard))].filter((name) => /^(bundles|pages|tiles)/.test(name)).map(copiesOf).map((all) =>
    all.filter(({ peer, size }) => peer.behaviour === "honest" && size >= 0.99 * Math.max(...all.map((file) => file.size))).map(({ peer }) => peer));
  const dead = [];
  for (const { peer } of copies) {
    if (needed.every((holders) => !holders.includes(peer) || holders.filter((other) => !dead.includes(other)).length > 2)) dead.push(peer);
  }
  for (const peer of dead) process.kill(peer.pid, "SIGKILL");
  const spared = copies.filter(({ peer }) => !dead.includes(peer));
  for (const { path } of spared) {
    const content = readFileSync(path), file = openSync(path, "r+");
    for (const at of orphans.map((tx) => content.indexOf(bytesOf(tx))).filter((at) => at >= 0)) writeSync(file, Buffer.alloc(32), 0, 32, at);
    closeSync(file);
  }
  assert(dead.length > 0 && orphans.length === 12, `${dead.length} holders are dead, and ${orphans.length} locators lost`);

  await Promise.all(orphans.map(async (tx) => {
    const { stdout } = await promisify(execFile)(process.env.TRACEWELL, ["trace", "--root", net.root, "--state", join(scratch, tx.hash), tx.hash]);
    assert.match(stdout, new RegExp(`\\b${tx.block}:${tx.index}\\b`));
  }));
  assert((await askAmidFaults(orphans)) > 0, `the gateway found none with ${dead.length} peers dead`);
});
