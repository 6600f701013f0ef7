// A chain that grows under load, through a fork and a killed follower.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { commandOf, devnet, dir, hex, kill, node, percentile, raw, rpc, start, startForkingGeth, statusAt, traceable, traffic, until } from "./harness.mjs";

const callTracer = { tracer: "callTracer" };

test("a growing chain crosses a fork, and each block is traceable within 30 s of finality", async (t) => {
  const forkTime = await startForkingGeth(200, (time) => `.config.amsterdamTime = ${time}`);
  const load = start("traffic", traffic(1e6, 20, 500, "gate"));
  const finalized = async () => (assert(load.running(), load.output()), Number((await rpc(node, "eth_getBlockByNumber", "finalized", false).catch(() => {}))?.number ?? 0));
  await until("a block is final", finalized);
  const net = await devnet("growing", "genesis.json", "--peers", "10");
  writeFileSync(join(dir, "gate"), "");

  // Each time that geth finalizes more, the newest transaction of those is asked for by its hash until it comes.
  const delays = [], waits = [], sides = { before: [], after: [] };
  let killed = false;
  for (let last = await finalized(); sides.after.length < 2; ) {
    last = await until("more is final", async () => ((n) => n > last && n)(await finalized()));
    const began = performance.now();
    let block;
    for (let n = last; !block?.transactions.length; n--) block = await rpc(node, "eth_getBlockByNumber", hex(n), false);
    const hash = block.transactions.at(-1);
    sides[Number(block.timestamp) < forkTime ? "before" : "after"].push(hash);
    waits.push(traceable(net.rpc, hash, 30).then(async (trace) => {
      delays.push((performance.now() - began) / 1000);
      assert.equal(trace, await raw(node, "debug_traceTransaction", hash, callTracer));
    }));
    if (!killed) {
      const { command, flag } = commandOf(net.archive_pid);
      await kill(net.archive_pid, "http://" + flag("--feed"));
      start("follower", command);
      killed = true;
    }
  }
  await Promise.all(waits);
  await load.stop();
  t.diagnostic(`from finality to a trace, ${delays.length} times: median ${percentile(delays, 0.5).toFixed(1)} s, longest ${Math.max(...delays).toFixed(1)} s`);
  assert(Math.max(...delays) <= 30);

  // A root file that lacks the fork refuses later blocks, and bans nobody for them. One with other rules from the start gives no trace at all.
  const trace = (change, hash) => {
    const root = JSON.parse(readFileSync(net.root, "utf8"));
    change(root.ethereum.config);
    writeFileSync(join(dir, "edited.json"), JSON.stringify(root));
    return spawnSync("tracewell", ["trace", "--root", "edited.json", "--state", "client", "--json", hash], { cwd: dir, encoding: "utf8" });
  };
  const noFork = (config) => delete config.amsterdamTime, otherBlobs = (config) => config.blobSchedule.prague.baseFeeUpdateFraction++;
  for (const refusal of [trace(noFork, sides.after[0]), trace(noFork, sides.after[1]), trace(otherBlobs, sides.before[0])]) {
    assert.deepEqual([refusal.status, refusal.stdout], [3, ""], refusal.stderr);
    assert.match(refusal.stderr, /unsupported/);
  }
  assert.equal(trace(noFork, sides.before[0]).stdout.trimEnd(), await raw(node, "debug_traceTransaction", sides.before[0], callTracer));
  for (const peer of net.peers) assert.equal((await statusAt(peer.http)).audits_failed, 0);
});
