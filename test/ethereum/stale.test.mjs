// A follower that has lost its folder cannot tell by itself that its genesis file is an old one.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { drivenGeth, offline } from "./driven.mjs";
import { bash, dir, hex, start, statusAt, until } from "./harness.mjs";

test("the root file gains a fork at once, and loses or moves one only when a quorum has signed", async () => {
  const dev = JSON.parse(execSync(`${offline} --dev dumpgenesis`, { stdio: "pipe", cwd: dir, env: { ...process.env, HOME: dir } })), begins = 1_700_000_000;
  const paris = Object.fromEntries(Object.entries(dev.config).filter(([name]) => !/Time$|^blobSchedule$/.test(name)));
  const shanghai = { ...paris, shanghaiTime: begins + 12 }, cancunAt = (time) => ({ ...shanghai, cancunTime: time, blobSchedule: { cancun: dev.config.blobSchedule.cancun } });
  const save = (file, config) => writeFileSync(join(dir, file), JSON.stringify({ ...dev, config, timestamp: hex(begins), excessBlobGas: null, blobGasUsed: null }));
  const root = () => JSON.parse(readFileSync(join(dir, "root.json"), "utf8")), geth = drivenGeth("geth", 8550), chain = `--node ${geth.url} --depth 0`;

  let follower, starts = 0;
  const follow = async (config) => {
    await follower?.stop();
    save("follower.json", config);
    follower = start(`follower${starts++}`, `tracewell-follow ${chain} --genesis follower.json --data follower --attesters attesters.txt --root-out root.json --http 127.0.0.1:9000`.split(" "));
  };
  const followerIs = (what, holds) => until(`the follower is ${what}`, async () => (assert(follower.running(), follower.output()), holds(await statusAt("http://127.0.0.1:9000"))));
  const signed = () => followerIs("signed for", () => /^http:/m.test(follower.output()));
  const attest = () => start("attester", `tracewell attester run ${chain} --genesis genesis.json --data attester --source http://127.0.0.1:8547 --root root.json`.split(" "));

  save("genesis.json", shanghai);
  await geth.restart("init genesis.json");
  await geth.mine(shanghai, []);
  await bash("keys", "tracewell attester init --data attester >attesters.txt");
  const attester = attest();
  await follow(shanghai);
  await signed();
  const first = root();

  await follower.stop();
  rmSync(join(dir, "follower"), { recursive: true });
  await follow(paris);
  await followerIs("refusing", (s) => s.state === "refusing");
  assert.deepEqual(root(), first);

  await attester.stop();
  await follow(cancunAt(begins + 1200));
  await followerIs("following", (s) => s.state === "following");
  assert.equal(root().ethereum.config.cancunTime, begins + 1200);

  await follow(cancunAt(begins + 2400));
  attest();
  await signed();
  assert.deepEqual([root().ethereum.config.cancunTime, root().pin], [begins + 2400, first.pin]);
});
