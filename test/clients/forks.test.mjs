// anvil, Hardhat and forge fork from the gateway at an old block, given only its URL and the block's
// number. Each reads a token, and runs the next transfer with another amount. Ponder indexes the token.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import * as viem from "viem";
import { token } from "./contracts.mjs";
import { devnet, publish, publishState, rpc, scratch } from "./harness.mjs";

const here = (path) => fileURLToPath(new URL(path, import.meta.url));
const friend = "0x00000000000000000000000000000000000000f2";
const encode = (functionName, ...args) => viem.encodeFunctionData({ abi: token.abi, functionName, args });

let owner, address, forkBlock, chainId;

before(async () => {
  cpSync(here("projects"), scratch, { recursive: true });
  symlinkSync(here("node_modules"), join(scratch, "node_modules"));
  chainId = await rpc(devnet.rpc, "eth_chainId");
  [, , owner] = await rpc(devnet.archive_rpc, "eth_accounts");
  const send = async (data) =>
    rpc(devnet.archive_rpc, "eth_getTransactionReceipt", await rpc(devnet.archive_rpc, "eth_sendTransaction", { from: owner, to: address, data }));
  ({ contractAddress: address } = await send(token.bytecode));
  await send(encode("initialize", 1000n));
  const first = await send(encode("transfer", friend, 250n)), second = await send(encode("transfer", friend, 100n));
  forkBlock = `${Number(first.blockNumber)}`;
  await publish(first.transactionHash, second.transactionHash);
  await publishState();
});

/** Starts a tool in one of the projects, with none of the user's settings and no telemetry. It is stopped when the test ends. */
function start(t, project, tool, ...args) {
  const env = {
    PATH: process.env.PATH, HOME: scratch, CI: "true", NO_COLOR: "1", FOUNDRY_OFFLINE: "true", PONDER_TELEMETRY_DISABLED: "true",
    RPC: devnet.rpc, TOKEN: address, OWNER: owner, FRIEND: friend, CHAIN_ID: chainId,
  };
  const script = [`@foundry-rs/${tool}/bin.mjs`, `.bin/${tool}`].map((path) => here(`node_modules/${path}`)).find(existsSync);
  const child = spawn(process.env.NODE22, [script, ...args], { cwd: join(scratch, project), env, detached: true });
  const running = { output: "", ended: once(child, "close") };
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (running.output += text));
  t.after(() => (child.exitCode === null && process.kill(-child.pid, "SIGKILL"), running.ended));
  /** Repeats an attempt until it gives something. */
  running.until = async (attempt) => {
    for (const deadline = Date.now() + 120_000; child.exitCode === null && Date.now() < deadline; await sleep(100)) {
      if (await attempt().catch(() => false)) return;
    }
    assert.fail(`${tool} did not get ready:\n${running.output}`);
  };
  return running;
}

async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `${port}`;
}

for (const [tool, args, impersonate] of [
  ["anvil", ["--fork-url"], "anvil_impersonateAccount"],
  ["hardhat", ["node", "--hostname", "127.0.0.1", "--fork"], "hardhat_impersonateAccount"],
]) {
  test(`${tool} forks at an old block, and runs a changed transaction`, async (t) => {
    const port = await freePort(), fork = `http://127.0.0.1:${port}`;
    const node = start(t, "hardhat", tool, ...args, devnet.rpc, "--fork-block-number", forkBlock, "--port", port);
    await node.until(() => rpc(fork, "eth_blockNumber"));
    // It runs nothing in the fork's own block, for a chain whose history of hard forks it does not know.
    if (tool === "hardhat") await rpc(fork, "hardhat_mine");
    const held = async (url) => Number(await rpc(url, "eth_call", { to: address, data: encode("balanceOf", friend) }, "latest"));
    assert.equal(await held(fork), 250);
    await rpc(fork, impersonate, owner);
    const hash = await rpc(fork, "eth_sendTransaction", { from: owner, to: address, data: encode("transfer", friend, 7n) });
    await node.until(() => rpc(fork, "eth_getTransactionReceipt", hash));
    assert.deepEqual([await held(fork), await held(devnet.rpc)], [257, 350]);

    // A fork passes the hash of a transaction that it has not mined on to the gateway.
    await rpc(fork, "evm_setAutomine", false);
    const pending = await rpc(fork, "eth_sendTransaction", { from: owner, to: address, data: encode("transfer", friend, 1n) });
    assert.equal(await rpc(fork, "eth_getTransactionReceipt", pending), null);
    await rpc(fork, "evm_mine");
    assert.equal((await rpc(fork, "eth_getTransactionReceipt", pending)).status, "0x1");
  });
}

test("Hardhat runs the fork's block and the one before under the network's chain ID", async (t) => {
  const port = await freePort(), fork = `http://127.0.0.1:${port}`, config = join(scratch, "hardhat/history.config.js");
  const chainDescriptors = { [Number(chainId)]: { name: "Larchain", hardforkHistory: { cancun: { blockNumber: 0 } } } };
  writeFileSync(config, `export default ${JSON.stringify({ chainDescriptors })};`);
  const node = start(t, "hardhat", "hardhat", "--config", config, "node", "--hostname", "127.0.0.1", "--fork", devnet.rpc, "--fork-block-number", forkBlock, "--port", port);
  await node.until(() => rpc(fork, "eth_blockNumber"));
  const returnChainId = { data: "0x4660005260206000f3" };
  for (const url of [devnet.rpc, fork]) {
    for (const block of [Number(forkBlock), forkBlock - 1]) {
      assert.equal(BigInt(await rpc(url, "eth_call", returnChainId, viem.toHex(block))), BigInt(chainId), `${url} at ${block}`);
    }
  }
});

test("forge tests a changed transaction on a fork", async (t) => {
  const forge = start(t, "forge", "forge", "test", "--use", join(scratch, "forge/solc.mjs"), "--fork-url", devnet.rpc, "--fork-block-number", forkBlock);
  assert.equal((await forge.ended)[0], 0, forge.output);
  assert.match(forge.output, /\[PASS\] testChangedTransfer/);
});

test("Ponder indexes a token from block 1, and reads it at the block of each event", async (t) => {
  const port = await freePort(), get = (path) => fetch(`http://127.0.0.1:${port}/${path}`);
  const ponder = start(t, "ponder", "ponder", "start", "--schema", "example", "--hostname", "127.0.0.1", "--port", port);
  const balances = async () => (await get("balances")).json();
  await ponder.until(async () => (await get("ready")).ok && (await balances()).length >= 3);
  assert.deepEqual(await balances(), [1000, 250, 350]);
});
