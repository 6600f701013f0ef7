// A network whose operators hear of a fork too late. The fork changes no header and no result, so only the node's word shows it.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { bash, commandOf, devnet, dir, hex, kill, node, raw, rpc, start, startForkingGeth, statusAt, traceable, traffic, until } from "./harness.mjs";

test("the chain stops before a fork that its genesis file lacks, and goes on with the new file, beside peers that keep the old root", async () => {
  const forkBlock = 130, newest = async () => Number(await rpc(node, "eth_blockNumber"));
  await startForkingGeth(forkBlock, (time) => `.config.bpo1Time = ${time} | .config.blobSchedule.bpo1 = {target: 10, max: 15, baseFeeUpdateFraction: 8346193}`);
  await bash("stale", "jq 'del(.config.bpo1Time, .config.blobSchedule.bpo1)' genesis.json >stale.json");
  const load = start("traffic", traffic(1e6, 3, 100, "gate"));
  await until("there are blocks", newest);
  const flags = ["--depth", "2", "--peers", "10"];
  await until("some are final", async () => (await newest()) > 10);
  let net = await devnet("late", "stale.json", ...flags);
  writeFileSync(join(dir, "gate"), "");
  await until("the fork has passed", async () => (await newest()) > forkBlock + 5);
  const page = "http://" + commandOf(net.archive_pid).flag("--http");
  const status = await until("the follower refuses", async () => ((s) => s.state === "refusing" && s)(await statusAt(page)));
  assert.match(status.advice, /other forks than the genesis file/);
  assert(status.stored_blocks <= forkBlock, status);
  await net.stop();

  const readRoot = () => JSON.parse(readFileSync(net.root, "utf8")), old = readRoot();
  copyFileSync(net.root, join(dir, "old.json"));
  net = await devnet("late", "genesis.json", ...flags);
  assert.deepEqual(readRoot().pin, old.pin);
  const stale = net.peers.slice(-3);
  for (const peer of stale) {
    await kill(peer.pid, peer.http);
    start("stale-" + peer.id, peer.command.map((word) => (word === net.root ? "old.json" : word)));
  }
  const from = (await newest()) + 30;
  await until("the chain has grown", async () => (await newest()) > from + 30);
  let block;
  for (let n = from; !block?.transactions.length; n++) block = await rpc(node, "eth_getBlockByNumber", hex(n), false);
  const [hash] = block.transactions;
  assert.equal(await traceable(net.rpc, hash), await raw(node, "debug_traceTransaction", hash, { tracer: "callTracer" }));
  await load.stop();
  // The stale peers say what they need, and neither ask for what they cannot check nor hold it against the others.
  for (const peer of stale) await until("the stale peer has noticed", async () => /a fork that the root file lacks/.test((await statusAt(peer.http)).advice));
  const audited = await Promise.all(net.peers.map(async (peer) => (await statusAt(peer.http)).audits_passed));
  // On full cores, repair leaves spare copies for 9 minutes. The others lack such copies of the newest blocks, and a stale peer seldom lacks any.
  for (const [i, peer] of net.peers.entries()) {
    const isCalm = (s) => (s.behind_shards === 0 || !stale.includes(peer)) && s.audits_passed > audited[i] && s;
    const { audits_failed, damaged, lost_blocks, advice } = await until("the peer is calm", async () => isCalm(await statusAt(peer.http)), 720);
    assert.deepEqual([audits_failed, damaged, lost_blocks, /fork/.test(advice)], [0, 0, 0, stale.includes(peer)], peer.addr);
  }
});
