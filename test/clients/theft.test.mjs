// A thief makes itself a vault's owner, drains it, and puts the owner back, all with no event. An auditor has only the vault's address.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { ethers } from "ethers";
import * as viem from "viem";
import { createProvider } from "../../js/src/index.js";
import { compile } from "./contracts.mjs";
import { cast, devnet, openPage, publish, publishState, rpc, scratch, screens, tracewell } from "./harness.mjs";

const loot = ethers.parseEther("100"), output = compile("Theft.sol", "storageLayout", "evm.deployedBytecode.object");
const word = (address) => ethers.zeroPadValue(address, 32);

let vault, staged;

before(async () => {
  const [owner, saver, crook, mule, fence] = await rpc(devnet.archive_rpc, "eth_accounts"), contracts = output.contracts["Theft.sol"];
  const send = async (tx) => rpc(devnet.archive_rpc, "eth_getTransactionReceipt", await rpc(devnet.archive_rpc, "eth_sendTransaction", tx));
  const data = (name, method, ...args) => new ethers.Interface(contracts[name].abi).encodeFunctionData(method, args);
  const mine = (blocks) => rpc(devnet.archive_rpc, "larchain_mine", blocks), value = ethers.toQuantity(loot);

  const deploy = await send({ from: owner, data: `0x${contracts.Vault.evm.bytecode.object}` });
  vault = deploy.contractAddress;
  const deposit = await send({ from: saver, to: vault, value, data: data("Vault", "deposit") });
  await mine(40);
  const { contractAddress: thief } = await send({ from: crook, data: `0x${contracts.Thief.evm.bytecode.object}` });
  const take = await send({ from: crook, to: thief, data: data("Thief", "setOwner", vault, thief) });
  await mine(9);
  const drain = await send({ from: crook, to: thief, data: data("Thief", "drain", vault, mule) });
  const hide = await send({ from: crook, to: thief, data: data("Thief", "setOwner", vault, owner) });
  await mine(30);
  const launder = await send({ from: mule, to: fence, value });
  staged = { owner, crook, thief, mule, fence, ...Object.fromEntries(Object.entries({ deploy, deposit, take, drain, hide, launder }).map(([name, r]) => [name, r.transactionHash])) };
  await publish(staged.launder);
  await publishState();
});

function run(...args) {
  const { status, stdout, stderr } = tracewell(...args);
  assert.equal(status, 0, stderr);
  return stdout;
}

const lines = (text) => text.split("\n").slice(0, -1).map((line) => JSON.parse(line));
const changes = (list) => list.map(({ hash, before, after }) => [hash, before, after]);
const ownersChanges = () => [
  [staged.deploy, ethers.ZeroHash, word(staged.owner)], [staged.take, word(staged.owner), word(staged.thief)], [staged.hide, word(staged.thief), word(staged.owner)],
];

/** Verifies with a root file whose one peer does not exist, and with an empty state folder. */
function verifyOffline(file) {
  const root = join(scratch, "offline.json");
  writeFileSync(root, JSON.stringify({ ...JSON.parse(readFileSync(devnet.root, "utf8")), bootstrap: ["127.0.0.1:9"] }));
  const { status, stdout, stderr } = spawnSync(process.env.TRACEWELL, ["verify", "--json", "--root", root, "--state", join(scratch, "no-state"), file], { encoding: "utf8" });
  assert.equal(status, 0, stderr);
  return stdout;
}

test("the vault's address leads to both changes of owner, the thief and the coins, with evidence that verifies offline", () => {
  const [all, owners, quiet] = ["all", "owners", "quiet"].map((name) => join(scratch, `${name}.evidence`));
  const history = run("history", "--json", "--evidence", all, vault);
  assert.deepEqual(lines(history).map((tx) => tx.hash), [staged.deploy, staged.deposit, staged.take, staged.drain, staged.hide]);

  const slot = run("history", "--json", "--evidence", owners, vault, "0"), [, taken, returned] = lines(slot);
  assert.deepEqual(changes(lines(slot)), ownersChanges());
  assert.deepEqual([taken.from, taken.to], [staged.crook, staged.thief]);

  const [between] = lines(history).filter((tx) => taken.block < tx.block && tx.block < returned.block);
  const payment = JSON.parse(run("trace", "--json", between.hash)).calls[0].calls[0];
  assert.deepEqual([payment.from, payment.to, BigInt(payment.value)], [vault, staged.mule, loot]);
  const onward = lines(run("history", "--json", "--from", `${between.block + 1}`, payment.to));
  assert.deepEqual(onward.map((tx) => [tx.hash, tx.to]), [[staged.launder, staged.fence]]);

  assert.equal(run("history", "--json", "--from", `${returned.block + 1}`, "--evidence", quiet, vault), "");
  assert(statSync(quiet).size < 100_000);
  assert.deepEqual([all, owners, quiet].map(verifyOffline), [history, slot, ""]);
});

test("the last changes of a slot are named by its layout", () => {
  const artifacts = join(scratch, "theft.json");
  writeFileSync(artifacts, JSON.stringify(output));
  assert.deepEqual(changes(lines(run("history", "--json", "--last", "2", vault, "0"))), ownersChanges().slice(1));
  const text = run("history", "--last", "1", "--abi", artifacts, "--label", `${staged.thief}=Thief`, "--label", `${staged.owner}=Alice`, vault, "0");
  assert.match(text, /variable owner: Thief → Alice.*Found +1 transaction in blocks/s);
});

test("the node, the gateway and the JavaScript provider give the same changes", async (t) => {
  const provider = await createProvider({ root: readFileSync(devnet.root, "utf8"), gateways: [devnet.rpc] }), params = [vault, "finalized", { slot: "0x0" }];
  t.after(() => provider.close());
  for (const { transactions, more } of await Promise.all([
    rpc(devnet.archive_rpc, "tracewell_getHistory", ...params), rpc(devnet.rpc, "tracewell_getHistory", ...params), provider.request({ method: "tracewell_getHistory", params }),
  ])) assert.deepEqual([changes(transactions), more], [ownersChanges().reverse(), false]);
});

test("ethers, viem and cast find the vault's deposit in the whole chain, on their defaults", async (t) => {
  const { abi } = output.contracts["Theft.sol"].Vault;
  const verifying = await createProvider({ root: readFileSync(devnet.root, "utf8"), gateways: [devnet.rpc] });
  const providers = [new ethers.JsonRpcProvider(devnet.rpc), new ethers.BrowserProvider(verifying)];
  t.after(() => (providers.forEach((provider) => provider.destroy()), verifying.close()));
  const found = await Promise.all([
    ...providers.map((provider) => new ethers.Contract(vault, abi, provider).queryFilter("Deposit")),
    ...[viem.http(devnet.rpc), viem.custom(verifying)].map((transport) => viem.createPublicClient({ transport }).getLogs({ address: vault, fromBlock: 0n })),
    JSON.parse(cast("logs", "--from-block", "0", "--address", vault, "--json", "--rpc-url", devnet.rpc).stdout),
  ]);
  assert.deepEqual(found.map((logs) => logs.map((log) => log.transactionHash)), Array(5).fill([staged.deposit]));
});

for (const [screen, viewport] of Object.entries(screens)) {
  test(`the page lists a slot's changes, and one opens its trace, on a ${screen}`, async (t) => {
    const page = await openPage(t, `${devnet.rpc}/#${vault}:0`, { viewport });
    await page.getByText("These are all in blocks 0 to").waitFor();
    const shown = (hex) => ethers.toQuantity(hex);
    assert.deepEqual(await page.locator("tbody td:last-child").allTextContents(), ownersChanges().reverse().map(([, before, after]) => `${shown(before)} → ${shown(after)}`));
    assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than the window");
    await page.locator("tbody td:first-child a").nth(1).click();
    await page.getByText(staged.take).waitFor();
  });
}
