// Random reads and calls give the node's answers through every interface, while a fifth of the peers lie, and the node and the bridge are dead.
// READS, CALLS, BLOCKS, PEERS and SEED make the run larger, or another.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";
import { rpc, scratch } from "./harness.mjs";

const { READS = 400, CALLS = 60, BLOCKS = 70, PEERS = 10, SEED = 1, TRACEWELL } = process.env;
const newest = Number(BLOCKS), dir = join(scratch, "liars");
const hex = (number) => `0x${number.toString(16)}`;

let draws = 0;
const randomWord = () => `0x${createHash("sha256").update(`${SEED} ${draws++}`).digest("hex")}`;
const below = (limit) => Number(BigInt(randomWord()) % BigInt(limit));
const pick = (list) => list[below(list.length)];
const anyBlock = () => [0, newest][below(10)] ?? below(newest + 1);

async function mapInParallel(list, f) {
  const results = [], entries = list.entries();
  await Promise.all(Array.from({ length: Math.min(availableParallelism(), 8) }, async () => {
    for (const [i, element] of entries) results[i] = await f(element, i);
  }));
  return results;
}

/** Asks through JSON-RPC, given a way to send a request. */
const through = (send) => async ({ block, address, slot, call }) => {
  if (call) return send("eth_call", call, hex(block)).catch((error) => (error.code === -32002 ? error.message : `failed ${error.data ?? "0x"}`));
  if (slot) return send("eth_getStorageAt", address, slot, hex(block));
  const [balance, nonce, code] = await Promise.all(["Balance", "TransactionCount", "Code"].map((name) => send(`eth_get${name}`, address, hex(block))));
  return { balance, nonce, code };
};

/** Returns the chain's keys by kind, and its transactions. A key is untouched if only blocks that are not yet final touch it. */
async function survey(node) {
  const found = { touched: [], untouched: [], deleted: [], calls: [] }, seen = new Set();
  const trace = async (block, diffMode) => (await node("debug_traceBlockByNumber", hex(block), { tracer: "prestateTracer", tracerConfig: { diffMode, disableCode: true } })).map((t) => t.result);
  const keysOf = (state) => Object.entries(state).flatMap(([address, { storage = {} }]) => [{ address }, ...Object.keys(storage).map((slot) => ({ address, slot }))]);
  for (let block = 1; block <= newest + 20; block++) {
    for (const key of (await trace(block, false)).flatMap(keysOf)) {
      if (seen.size < seen.add(key.address + key.slot).size) found[block > newest ? "untouched" : "touched"].push(key);
    }
    if (block > newest) continue;
    for (const { pre, post } of await trace(block, true)) {
      found.deleted.push(...keysOf(pre).filter(({ address, slot }) => slot && !post[address]?.storage?.[slot]).map((key) => ({ ...key, block })));
    }
    const { transactions } = await node("eth_getBlockByNumber", hex(block), true);
    found.calls.push(...transactions.filter((tx) => tx.to && tx.input !== "0x").map(({ from, to, value, input }) => ({ from, to, value, input })));
  }
  return found;
}

async function drawQuestions(node) {
  const { touched, untouched, deleted, calls } = await survey(node);
  const kinds = [
    () => pick(touched), () => pick(touched), () => pick(untouched),
    () => pick([{ address: randomWord().slice(0, 42) }, { address: pick(calls).to, slot: randomWord() }]),
    (key = pick(deleted)) => ({ ...key, block: Math.min(key.block + below(2 ** below(10)), newest) }),
  ];
  const drawn = Array.from({ length: READS }, (_, i) => ({ block: anyBlock(), ...kinds[i % kinds.length]() }));
  while (drawn.length < Number(READS) + Number(CALLS)) {
    const call = pick(calls), block = anyBlock();
    if (BigInt(await node("eth_getBalance", call.from, hex(block))) >= BigInt(call.value)) drawn.push({ block, call });
  }
  return drawn;
}

let network, net, questions, expected;

before(async () => {
  network = spawn(TRACEWELL, ["devnet", "--dir", dir, "--peers", PEERS, "--blocks", BLOCKS, "--seed", SEED, "--block-interval", 0, "--dishonest", "junk=0.2"], { stdio: "ignore" });
  while (!existsSync(join(dir, "devnet.json"))) {
    assert.equal(network.exitCode, null, "the devnet has ended");
    await sleep(200);
  }
  net = JSON.parse(readFileSync(join(dir, "devnet.json"), "utf8"));
  const node = (...request) => rpc(net.archive_rpc, ...request);
  questions = await drawQuestions(node);
  expected = await mapInParallel(questions, through(node));
  for (const pid of [net.archive_pid, net.bridge_pid]) process.kill(pid, "SIGKILL");
});

after(() => network.exitCode === null && (network.kill(), once(network, "exit")));

function check(answers) {
  const differences = questions.map((question, i) => ({ question, got: answers[i], want: expected[i] })).filter(({ got, want }) => !isDeepStrictEqual(got, want));
  assert.equal(differences.length, 0, `${differences.length} answers differ, as ${JSON.stringify(differences.slice(0, 5)).slice(0, 5000)}`);
}

const askAll = async (ask) => check(await mapInParallel(questions, (question, i) => ask(question, i).catch((error) => error.message)));

test("the questions have answers of every kind", () => {
  const texts = expected.map((answer, i) => `${Object.keys(questions[i]).at(-1)} ${JSON.stringify(answer)}`);
  for (const kind of [/^call "0x/, /^call "failed 0x./, /^slot "0x0+"/, /^slot "0x0*[1-9a-f]/, /"code":"0x\w/, /"balance":"0x0","nonce":"0x0"/]) {
    assert(texts.some((text) => kind.test(text)), `no answer matches ${kind}`);
  }
});

test("the gateway", () => askAll(through((...request) => rpc(net.rpc, ...request))));

test("the JavaScript package", async (t) => {
  execFileSync(process.execPath, ["../../js/build.js"], { cwd: import.meta.dirname });
  const { createProvider } = await import("../../js/src/index.js");
  const provider = await createProvider({ root: readFileSync(net.root), gateways: [net.rpc] });
  t.after(() => provider.close());
  await askAll(through((method, ...params) => provider.request({ method, params })));
});

test("the Go package, and its evidence", () => {
  const options = { cwd: import.meta.dirname, input: JSON.stringify(questions), maxBuffer: Infinity };
  check(JSON.parse(execFileSync("go", ["run", "./goclient", net.root, join(scratch, "go-state")], options)));
});

test("the command line, and its evidence", () => askAll(async ({ block, address, slot, call }, i) => {
  const run = (command, ...args) => promisify(execFile)(TRACEWELL, [command, "--root", net.root, "--state", join(scratch, "state"), "--json", ...args]).then(
    ({ stdout }) => JSON.parse(stdout),
    ({ code, stderr }) => (code === 1 ? `failed ${stderr.match(/with the data (\w+)$/m)?.[1]}` : stderr));
  const evidence = join(scratch, `${i}.evidence`);
  const args = call ? ["call", "--from", call.from, "--value", call.value, call.to, call.input] : ["state", address, slot].filter(Boolean);
  const answer = await run(...args, "--block", block, "--evidence", evidence);
  assert.deepEqual(await run("verify", evidence), answer);
  return answer;
}));
