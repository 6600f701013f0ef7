// One chain, from the manual's commands to traces that outlast the node, the follower and every peer.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { browserPath } from "../clients/browser.mjs";
import { bash, commandOf, devnet, dir, exampleChain, hex, kill, manual, mapAtOnce, node, peakMB, percentile, raw, rpc, start, statusAt, traffic, until } from "./harness.mjs";

const [tryDevnet] = manual("Try it"), [runNetwork] = manual("Run a network");
const readme = readFileSync(new URL("../../README.md", import.meta.url), "utf8");
const { ROUNDS = 10, SENDERS = 100 } = process.env;

const tracers = [
  {},
  { tracer: "callTracer" },
  { tracer: "callTracer", tracerConfig: { withLog: true } },
  { tracer: "prestateTracer" },
  { tracer: "prestateTracer", tracerConfig: { diffMode: true } },
  { tracer: "flatCallTracer" },
  { tracer: "4byteTracer" },
  { tracer: "noopTracer" },
  { tracer: "keccak256PreimageTracer" },
  { tracer: "erc7562Tracer" },
  { tracer: "muxTracer", tracerConfig: { callTracer: {}, "4byteTracer": {} } },
];

let geth, signed, served;

const leavesAt = async (feed, count) => Buffer.from(await (await fetch(`http://${feed}/feed/1/headers/0/${count}`)).arrayBuffer());

test("the manual's commands go from a new geth chain to verified traces", async () => {
  geth = await bash("geth", exampleChain);
  assert.match((await bash("readme", readme.match(/^tracewell devnet --genesis.*/m)[0])).output(), /^Verified[^]*^Transaction +1:0 /m);
  await bash("traffic", traffic(ROUNDS, SENDERS).join(" "));
  assert.match((await bash("try", tryDevnet)).output(), /^Verified/m);
  const network = await bash("network", runNetwork);
  assert.match(network.output(), /^Verified/m);
  await bash("status", "until tracewell status --root root.json --check --grace 0s --source http://127.0.0.1:8547; do sleep 1; done");
  await network.stop();
});

test("with the node and the follower gone, a fifth of the peers lying and every peer replaced, answers equal geth's", async (t) => {
  const net = await devnet("liars", "genesis.json", "--depth", "0", "--peers", "15", "--dishonest", "junk=0.2");
  const newest = Number(await rpc(node, "eth_blockNumber"));
  const blocks = await mapAtOnce(Array.from({ length: newest }), 4, (_, i) => rpc(node, "eth_getBlockByNumber", hex(i + 1), false));
  const digest = (text) => createHash("sha256").update(text).digest("hex");
  const sample = blocks.flatMap((b) => b.transactions).sort((a, b) => (a < b ? -1 : 1)).slice(0, 1000);
  assert.equal(sample.length, 1000);
  const calls = [
    ...tracers.flatMap((options) => sample.map((hash) => ["debug_traceTransaction", hash, options])),
    ...["eth_getTransactionReceipt", "eth_getTransactionByHash"].flatMap((method) => sample.map((hash) => [method, hash])),
    ...blocks.flatMap((b) => [["eth_getLogs", { blockHash: b.hash }], ["eth_getBlockReceipts", b.number], ["eth_getBlockByNumber", b.number, true]]),
    ["eth_getLogs", { fromBlock: hex(newest - 15), toBlock: hex(newest) }],
  ];
  const ask = async (name, url) => {
    const times = new Map();
    const digests = await mapAtOnce(calls, 4, async (call) => {
      const began = performance.now(), text = await raw(url, ...call);
      const kind = call[0] === "debug_traceTransaction" ? JSON.stringify(call[2]) : call[0];
      times.set(kind, [...(times.get(kind) ?? []), performance.now() - began]);
      return digest(text);
    });
    for (const [kind, ms] of times) t.diagnostic(`${name}, ${kind}: p50 ${percentile(ms, 0.5).toFixed(1)} ms, p99 ${percentile(ms, 0.99).toFixed(1)} ms`);
    return digests;
  };
  const want = await ask("geth", node);

  signed = await leavesAt(commandOf(net.archive_pid).flag("--feed"), newest + 1);
  await geth.stop();
  for (const pid of [net.archive_pid, net.bridge_pid, net.gateway_pid, ...net.attester_pids]) process.kill(pid, "SIGKILL");
  assert.equal(net.peers.filter((p) => p.behaviour !== "honest").length, 3);
  const locators = newest + blocks.flatMap((b) => b.transactions).length;
  const holdsAll = async (peer) => {
    const status = await statusAt(peer.http);
    return status.bundles === newest && status.locators === locators;
  };
  const peaks = [];
  for (let first = 0; first < net.peers.length; first += 5) {
    const wave = net.peers.slice(first, first + 5);
    for (const peer of wave) {
      peaks.push(peakMB(peer.pid));
      await kill(peer.pid, peer.http);
      rmSync(peer.dir, { recursive: true });
      peer.pid = start("peer-" + peer.id, peer.command).pid;
    }
    for (const peer of wave.filter((p) => p.behaviour === "honest")) await until(`the new peer at ${peer.addr} has every block`, () => holdsAll(peer));
  }

  const gateway = start("gateway", ["tracewell", "gateway", "--root", net.root, "--state", join(dir, "new-client"), "--listen", "127.0.0.1:0"]);
  const [url] = await until("the gateway listens", () => gateway.output().match(/^http:\S+$/m));
  served = { url, root: net.root, hash: sample[0] };
  const got = await ask("gateway", url);
  assert.deepEqual(calls.filter((_, i) => got[i] !== want[i]).slice(0, 10), []);
  t.diagnostic(`${calls.length} answers are equal. Peers' peak memory: ${Math.max(...peaks)} MB, and ${Math.max(...net.peers.map((p) => peakMB(p.pid)))} MB for the new ones`);
});

test("the gateway's page says who has verified, and gives a trace, its evidence, a block, a history and a refusal", async (t) => {
  const browser = await chromium.launch({ executablePath: browserPath(), args: ["--disable-gpu", "--disable-quic"] });
  t.after(() => browser.close());
  const tx = await rpc(served.url, "eth_getTransactionByHash", served.hash), number = Number(tx.blockNumber), position = `${number}:${Number(tx.transactionIndex)}`;
  const problems = [], verdict = /Verified by this gateway.*Your browser checked nothing/;
  const show = async (target, ...texts) => {
    const page = await browser.newPage();
    page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
    page.on("pageerror", (error) => problems.push(error.message));
    await page.goto(`${served.url}/#${target}`);
    for (const text of texts) await page.getByText(text).first().waitFor();
    return page;
  };
  const page = await show(served.hash, verdict, `Transaction ${position}`, tx.from, /^[\d.]+ ETH$/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Download evidence").click()]);
  await download.saveAs(join(dir, "page.evidence"));
  assert.match((await bash("verify", `tracewell verify --root ${served.root} page.evidence`)).output(), new RegExp(`^Verified[^]*${served.hash}`, "m"));
  await show(number, verdict, tx.blockHash, position);
  await show(`${tx.from}@${number}`, verdict, position);
  await show("999999:0", "Refused: too_recent");
  assert.deepEqual(problems, []);
});

test("a follower whose disk fills or fails, and that is killed again and again while it imports geth's export, ends with the chain that was signed", async (t) => {
  await bash("export", "geth --nat none --nodiscover --maxpeers 0 --datadir node export chain.rlp.gz");
  const [feed, page] = ["127.0.0.1:9547", "127.0.0.1:9548"];
  const follow = (...prefix) => start("importer", [...prefix, "tracewell-follow", "--genesis", "genesis.json", "--import", "chain.rlp.gz", "--data", "importer",
    "--attesters", "attesters.txt", "--feed", feed, "--http", page]);
  await bash("mount", "mkdir importer && mount -t tmpfs none importer");
  t.after(() => bash("unmount", "umount --lazy importer"));
  for (const size of ["200k", "2m"]) {
    await bash("mount", `mount -o remount,size=${size} importer`);
    const follower = follow();
    await until("the follower ends", () => !follower.running());
    assert.equal(await follower.ended, 1, follower.output());
    assert.match(follower.output(), /importer is full.*\n$/);
  }
  await bash("mount", "mount -o remount,size=1g importer");
  // A write can fail on a disk that has room, too.
  const limited = follow("prlimit", "--fsize=1500000"); // its logs grow to about 2 MB
  await until("the follower ends", () => !limited.running());
  assert.equal(await limited.ended, 1, limited.output());
  assert.match(limited.output(), /cannot write in .*importer.*file too large.*\n$/);
  for (let ms = 20; ms < 1500; ms *= 1.2) {
    const follower = follow();
    await sleep(ms);
    assert(follower.running(), follower.output());
    process.kill(follower.pid, "SIGKILL");
    await follower.ended;
  }
  const follower = follow();
  await until("the import ends", async () => (assert(follower.running(), follower.output()), (await statusAt("http://" + page)).state === "following"));
  assert.deepEqual(await leavesAt(feed, signed.length / 32), signed);
});
