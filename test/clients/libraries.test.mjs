// ethers and viem, given nothing but a URL, deploy a token behind a proxy on the
// archive, and then read and trace its transactions through the gateway.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { ethers } from "ethers";
import * as viem from "viem";
import { proxy, token } from "./contracts.mjs";
import { devnet, publish, publishState, rpc } from "./harness.mjs";

const friend = "0x00000000000000000000000000000000000000f1";
const unknownHash = `0x${"ab".repeat(32)}`;

async function deployWithEthers() {
  const provider = new ethers.JsonRpcProvider(devnet.archive_rpc);
  const signer = await provider.getSigner(0);
  const logic = await (await new ethers.ContractFactory(token.abi, token.bytecode, signer).deploy()).waitForDeployment();
  const front = await (await new ethers.ContractFactory(proxy.abi, proxy.bytecode, signer).deploy(logic)).waitForDeployment();
  const contract = logic.attach(front.target);
  await (await contract.initialize(1000)).wait();
  const transfer = await (await contract.transfer(friend, 250)).wait();
  assert.equal(await contract.balanceOf(friend), 250n);
  const failed = await contract.transfer(friend, 5000, { gasLimit: 100_000 });
  provider.destroy();
  return { logic: logic.target, address: front.target, creation: front.deploymentTransaction().hash, transfer: transfer.hash, failed: failed.hash };
}

async function deployWithViem() {
  const transport = viem.http(devnet.archive_rpc);
  const [, account] = await viem.createWalletClient({ transport }).getAddresses();
  const chain = viem.defineChain({ id: await viem.createPublicClient({ transport }).getChainId(), name: "Larchain" }); // viem sends to no unnamed chain
  const client = viem.createWalletClient({ account, transport, chain }).extend(viem.publicActions);
  const mined = async (sent) => client.waitForTransactionReceipt({ hash: await sent });
  const logic = await mined(client.deployContract(token));
  const front = await mined(client.deployContract({ ...proxy, args: [logic.contractAddress] }));
  const contract = viem.getContract({ abi: token.abi, address: front.contractAddress, client });
  await mined(contract.write.initialize([1000n]));
  const transfer = await mined(contract.write.transfer([friend, 250n]));
  assert.equal(await contract.read.balanceOf([friend]), 250n);
  const failed = await contract.write.transfer([friend, 5000n], { gas: 100_000n });
  return { logic: logic.contractAddress, address: contract.address, creation: front.transactionHash, transfer: transfer.transactionHash, failed };
}

let byEthers, byViem;

before(async () => {
  byEthers = await deployWithEthers();
  byViem = await deployWithViem();
  await publish(...[byEthers, byViem].flatMap((made) => [made.creation, made.transfer, made.failed]));
  await publishState();
});

/** Checks the traces of one deployment, given a library's way to send a raw request. */
async function checkTraces(send, made) {
  const trace = await send("debug_traceTransaction", [made.transfer, { tracer: "callTracer", tracerConfig: { withLog: true } }]);
  assert.deepEqual([trace.to, trace.calls[0].type, trace.calls[0].to], [made.address.toLowerCase(), "DELEGATECALL", made.logic.toLowerCase()]);
  assert.equal(trace.calls[0].logs[0].address, made.address.toLowerCase());

  const failure = await send("debug_traceTransaction", [made.failed, { tracer: "callTracer" }]);
  const { errorName, args } = viem.decodeErrorResult({ abi: token.abi, data: failure.output });
  assert.deepEqual([failure.error, errorName, args], ["execution reverted", "Short", [750n, 5000n]]);

  const everyTracer = [
    { enableMemory: true },
    { tracer: "callTracer", tracerConfig: { onlyTopCall: true } },
    { tracer: "prestateTracer", tracerConfig: { diffMode: true } },
    { tracer: "flatCallTracer" },
    { tracer: "4byteTracer" },
  ];
  const asks = [made.creation, made.transfer, made.failed].flatMap((hash) => everyTracer.map((options) => [hash, options]));
  const all = (ask) => Promise.all(asks.map(ask));
  assert.deepEqual(await all((ask) => send("debug_traceTransaction", ask)), await all((ask) => rpc(devnet.archive_rpc, "debug_traceTransaction", ...ask)));
}

test("ethers reads and traces through the gateway", async (t) => {
  const provider = new ethers.JsonRpcProvider(devnet.rpc);
  t.after(() => provider.destroy());
  const send = (method, params) => provider.send(method, params);
  await checkTraces(send, byEthers);

  const receipt = await provider.getTransactionReceipt(byEthers.transfer);
  const contract = new ethers.Contract(byEthers.address, token.abi, provider);
  assert.equal(receipt.status, 1);
  assert.equal(contract.interface.parseLog(receipt.logs[0]).args.amount, 250n);
  assert.equal((await provider.getTransactionReceipt(byEthers.failed)).status, 0);
  assert.equal((await provider.getTransactionReceipt(byEthers.creation)).contractAddress, byEthers.address);
  assert.equal((await provider.getTransaction(byEthers.transfer)).to, byEthers.address);
  assert(await provider.getBlockNumber() >= receipt.blockNumber);

  const block = await provider.getBlock(receipt.blockHash, true);
  assert.equal(block.prefetchedTransactions[receipt.index].hash, byEthers.transfer);
  const traces = await send("debug_traceBlockByHash", [block.hash, { tracer: "4byteTracer" }]);
  assert.deepEqual(traces.map((entry) => entry.txHash), block.transactions);

  const events = await contract.queryFilter(contract.filters.Transfer(null, friend), block.number - 3, block.number);
  assert.deepEqual(events.map((event) => event.transactionHash), [byEthers.transfer]);

  assert.equal(await provider.getTransactionReceipt(unknownHash), null);
  await assert.rejects(provider.send("debug_traceTransaction", [unknownHash]), ({ error }) => error.code === -32002 && error.data.reason === "not_found" && error.data.through >= 30);
});

test("viem reads and traces through the gateway", async () => {
  const client = viem.createPublicClient({ transport: viem.http(devnet.rpc) });
  await checkTraces((method, params) => client.request({ method, params }), byViem);

  const receipt = await client.getTransactionReceipt({ hash: byViem.transfer });
  assert.equal(receipt.status, "success");
  assert.equal(viem.parseEventLogs({ abi: token.abi, logs: receipt.logs })[0].args.amount, 250n);
  assert.equal((await client.getTransactionReceipt({ hash: byViem.failed })).status, "reverted");
  assert.equal(await client.getChainId(), Number(await rpc(devnet.archive_rpc, "eth_chainId")));

  const { blockNumber, transactionIndex: index } = receipt;
  const block = await client.getBlock({ blockNumber, includeTransactions: true });
  assert.deepEqual(await client.getTransaction({ blockNumber, index }), block.transactions[index]);
  assert.deepEqual(await client.getTransaction({ hash: byViem.transfer }), block.transactions[index]);
  assert.deepEqual(await client.getLogs({ address: byViem.address, blockHash: block.hash }), receipt.logs);

  const refused = (reason) => (error) => error instanceof viem.ResourceUnavailableRpcError && error.walk().data.reason === reason;
  await assert.rejects(client.getTransaction({ hash: unknownHash }), viem.TransactionNotFoundError);
  await assert.rejects(client.getBlock({ blockHash: unknownHash }), refused("not_found"));
  await assert.rejects(client.getBlock({ blockNumber: blockNumber + 1_000_000n }), refused("too_recent"));
});

test("viem reads state and calls at old blocks, and tells a refusal from a revert", async () => {
  const client = viem.createPublicClient({ transport: viem.http(devnet.rpc) });
  const { blockNumber, from: account } = await client.getTransactionReceipt({ hash: byViem.transfer });
  const contract = viem.getContract({ abi: token.abi, address: byViem.address, client });
  assert.equal(await client.getBalance({ address: friend }), 0n);
  assert.equal(await contract.read.balanceOf([friend], { blockNumber: blockNumber - 1n }), 0n);
  assert.equal(await contract.read.balanceOf([friend]), 250n);
  assert.equal(BigInt(await client.getStorageAt({ address: byViem.address, slot: "0x1" })), 1000n);
  assert(await contract.estimateGas.transfer([friend, 1n], { account }) > 21_000n);
  const stateOverride = [{ address: byViem.address, stateDiff: [{ slot: viem.pad("0x1"), value: viem.pad("0x7") }] }];
  assert.equal(await contract.read.totalSupply({ stateOverride }), 7n);

  const revert = (error) => error.walk((cause) => cause instanceof viem.ContractFunctionRevertedError || cause instanceof viem.ExecutionRevertedError);
  const refusal = (error) => !revert(error) && error.walk().data.reason === "too_recent";
  await assert.rejects(contract.simulate.transfer([friend, 5000n], { account }), (error) => revert(error).data.errorName === "Short");
  await assert.rejects(contract.read.balanceOf([friend], { blockNumber: 1_000_000n }), refusal);
  await assert.rejects(contract.estimateGas.transfer([friend, 1n], { account, blockNumber: 1_000_000n }), refusal);
});

test("ethers reads state and calls at old blocks, and finds no revert in a refusal", async (t) => {
  const provider = new ethers.JsonRpcProvider(devnet.rpc);
  t.after(() => provider.destroy());
  const { blockNumber, from } = await provider.getTransactionReceipt(byEthers.transfer);
  const contract = new ethers.Contract(byEthers.address, token.abi, provider);
  assert.deepEqual(await Promise.all([blockNumber - 1, "latest"].map((blockTag) => contract.balanceOf(friend, { blockTag }))), [0n, 250n]);
  assert.equal(await provider.getCode(byEthers.address, 0), "0x");
  assert.equal(await provider.getCode(byEthers.address), await rpc(devnet.archive_rpc, "eth_getCode", byEthers.address));
  assert(await contract.transfer.estimateGas(friend, 1, { from }) > 21_000n);

  await assert.rejects(contract.transfer.staticCall(friend, 5000, { from }), (error) => error.revert.name === "Short");
  await assert.rejects(contract.balanceOf(friend, { blockTag: 1_000_000 }),
    ({ revert, reason, data, info }) => [revert, reason, data].every((part) => part === null) && info.error.data.reason === "too_recent");
});
