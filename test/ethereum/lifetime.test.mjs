// One network, from before Shanghai through Amsterdam's blob forks. Each fork is scheduled only once the last has begun, by the manual's steps.
// Finality is the nodes' own, and two of the four attesters have another node than the follower.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { AbiCoder, id, Wallet } from "ethers";
import { drivenGeth, offline } from "./driven.mjs";
import { bash, dir, hex, raw, start, statusAt, traceable, until } from "./harness.mjs";

const user = new Wallet(id("user")), deposits = "0x" + "42".repeat(20), probe = "0x" + "c0".repeat(20);
const gateway = "http://127.0.0.1:8600", follower = "http://127.0.0.1:9000", attesterPage = (i) => `127.0.0.1:${9001 + i}`;
const blobs = (target) => ({ target, max: 2 * target, baseFeeUpdateFraction: 1112826 * target });
const tracers = [{}, { tracer: "callTracer", tracerConfig: { withLog: true } }, { tracer: "prestateTracer", tracerConfig: { diffMode: true } }];

function genesisBeforeShanghai() {
  const genesis = JSON.parse(execSync(`${offline} --dev dumpgenesis`, { stdio: "pipe", cwd: dir, env: { ...process.env, HOME: dir } }));
  const later = /Time$|^(blobSchedule|depositContractAddress|eip170Block)$/;
  const config = Object.fromEntries(Object.entries(genesis.config).filter(([name]) => !later.test(name)));
  const alloc = {
    ...genesis.alloc,
    [user.address]: { balance: hex(10n ** 30n) },
    // It logs its input as a deposit.
    [deposits]: { balance: "0x0", code: `0x3660006000377f${id("DepositEvent(bytes,bytes,bytes,bytes,bytes)").slice(2)}366000a1` },
    // It stores the block's number, and then runs an opcode of each of Shanghai, Cancun, Osaka and Amsterdam, for as long as they exist.
    [probe]: { balance: "0x0", code: "0x4343555f4a1e4b00" },
  };
  return { ...genesis, config, alloc, timestamp: hex(1_700_000_000), gasLimit: hex(60_000_000), excessBlobGas: null, blobGasUsed: null };
}

test("a network follows a chain through a pruning and every later fork, and its traces equal geth's", async () => {
  const genesis = genesisBeforeShanghai(), { config } = genesis, nodes = [drivenGeth("pruned", 8550), drivenGeth("whole", 8560)], [pruned, whole] = nodes;
  const onBoth = (f) => Promise.all(nodes.map(f)), height = async () => Number(await whole.ask("eth_blockNumber"));
  const initNodes = async (file, config) => {
    writeFileSync(join(dir, file), JSON.stringify({ ...genesis, config }));
    await onBoth((node) => node.restart(`init ${file}`));
  };
  const mine = async (config, transactions) => assert.equal(...(await onBoth((node) => node.mine(config, transactions))));
  const deposit = AbiCoder.defaultAbiCoder().encode(Array(5).fill("bytes"), [48, 32, 8, 96, 8].map((size) => new Uint8Array(size).fill(1)));
  const sent = [];
  /** Makes a block with a call and a deposit, and an empty one. Only the first becomes final. */
  const grow = async () => {
    const sign = (tx, i) => user.signTransaction({ chainId: config.chainId, nonce: sent.length + i, gasLimit: 1_000_000, maxFeePerGas: 10n ** 12n, ...tx });
    await mine(config, await Promise.all([{ to: probe, value: 1 }, { to: deposits, data: deposit }].map(sign)));
    sent.push(...(await whole.block("latest")).transactions);
    await mine(config, []);
    const final = (await height()) - 1;
    await onBoth((node) => node.finalize(final));
    return final;
  };

  const chain = (node) => `--genesis genesis.json --node ${node.url}`, hosts = [11, 12, 13, 14, 15, 16].map((i) => `127.0.0.${i}:7847`);
  const signers = {
    follower: `tracewell-follow ${chain(pruned)} --data follower --attesters attesters.txt --root-out root.json --http ${follower.slice(7)} \
      --shard-bits 6 --hosts address --anchor-bits 8 ${hosts.map((host) => `--bootstrap=${host}`).join(" ")}`,
    ...Object.fromEntries([pruned, pruned, whole, whole].map((node, i) =>
      [`attester${i}`, `tracewell attester run ${chain(node)} --data attester${i} --source http://127.0.0.1:8547 --root root.json --http ${attesterPage(i)}`])),
  };
  const readers = {
    ...Object.fromEntries(hosts.map((host, i) => [`peer${i}`, `tracewell peer --root root.json --data peer${i} --listen ${host} --capacity 5GB --no-port-mapping`])),
    bridge: "tracewell bridge --root root.json --data bridge --source http://127.0.0.1:8547",
    gateway: `tracewell gateway --root root.json --state gateway --listen ${gateway.slice(7)}`,
  };
  const running = {};
  const restart = (programs) => Promise.all(Object.entries(programs).map(async ([name, command]) => {
    await running[name]?.stop();
    running[name] = start(name, command.split(/\s+/));
  }));
  const followerHas = (what, holds) => until(what, async () => {
    assert(running.follower.running(), running.follower.output());
    return holds(await statusAt(follower));
  });
  const restartReaders = async () => {
    await restart(readers);
    await until("the gateway listens", () => fetch(gateway).catch(() => {}));
  };
  const isServed = async (final) => {
    await followerHas(`block ${final} is signed, and no later one`, (s) => s.signed_blocks === final + 1 && s.stored_blocks === final + 1);
    await traceable(gateway, sent.at(-1));
  };
  const pin = () => JSON.parse(readFileSync(join(dir, "root.json"), "utf8")).pin;

  await initNodes("genesis.json", config);
  let final = await grow();
  await bash("keys", "for i in 0 1 2 3; do tracewell attester init --data attester$i; done >attesters.txt");
  await restart(signers);
  await until("there is a root file", () => existsSync(join(dir, "root.json")));
  const firstPin = pin();
  await restartReaders();
  await isServed(final);

  // The node is pruned while its attesters are away, so they then sign blocks of which it has only the headers.
  await Promise.all([running.attester0.stop(), running.attester1.stop()]);
  await grow();
  final = await grow();
  await followerHas("the follower has the blocks", (s) => s.stored_blocks === final + 1);
  await pruned.prune();
  await assert.rejects(pruned.block(final - 1), { code: 4444 });
  await restart(signers);
  await isServed(final);

  const fork = async (name, settings = {}, schedule = undefined) => {
    Object.assign(config, { [name + "Time"]: Number((await whole.block("latest")).timestamp) + 36 }, settings);
    if (schedule) config.blobSchedule = { ...config.blobSchedule, [name]: schedule };
    await initNodes("genesis.json", config);
    await restart(signers);
    await followerHas("the follower has written the root file", (s) => s.state);
    await restartReaders();
    await isServed(await grow());
    await isServed((final = await grow()));
    assert.equal(Number((await whole.block(final)).timestamp), config[name + "Time"]);
  };
  await fork("shanghai", { eip170Block: 0 });
  await fork("cancun", {}, blobs(3));
  await fork("prague", { depositContractAddress: deposits }, blobs(6));
  await fork("osaka");
  await fork("bpo1", {}, blobs(10));
  await fork("bpo2", {}, blobs(14));
  await fork("amsterdam");

  // A fork that these programs do not know pauses the chain. Here the nodes then take it back, in place of an upgrade.
  const before = await whole.block("latest"), unknown = { ...config, bogotaTime: Number(before.timestamp) + 12 };
  await initNodes("unknown.json", unknown);
  await mine(unknown, []);
  await onBoth(async (node) => node.finalize(await height()));
  await followerHas("the follower refuses", (s) => s.state === "refusing" && /other forks/.test(s.advice));
  await isServed(final);
  await onBoth((node) => node.ask("debug_setHead", before.number));
  await initNodes("genesis.json", config);

  for (const n of [3, 4, 5]) await fork("bpo" + n, {}, blobs(6 * n));

  assert.deepEqual(pin(), firstPin);
  for (const hash of sent) {
    await traceable(gateway, hash);
    for (const call of [...tracers.map((options) => ["debug_traceTransaction", hash, options]), ["eth_getTransactionReceipt", hash]]) {
      assert.equal(await raw(gateway, ...call), await raw(whole.url, ...call));
    }
  }
  for (const i of [0, 1, 2, 3]) await until(`attester ${i} has every block`, async () => (await statusAt("http://" + attesterPage(i))).checked_blocks === final + 1);
});
