// Foundry's cast reads blocks through the gateway, and runs transactions again on proved state.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { cast, devnet, publish, publishState, rpc, scratch, tracewell } from "./harness.mjs";

test("cast block reads blocks, from block 0 on", async () => {
  for (const number of [0, 1, 10]) {
    const { stdout, stderr, status } = cast("block", `${number}`, "--full", "--json", "--rpc-url", devnet.rpc);
    assert.equal(status, 0, stderr);
    const got = JSON.parse(stdout), want = await rpc(devnet.archive_rpc, "eth_getBlockByNumber", `0x${number.toString(16)}`, false);
    assert.deepEqual([got.hash, got.transactions.map((tx) => tx.hash)], [want.hash, want.transactions]);
  }
});

/** The gas of each call below a frame, in order. The outermost call's differs by Ethereum's refunds. */
const innerGas = (frame) => (frame.calls ?? []).flatMap((call) => [Number(call.gasUsed), ...innerGas(call)]);

test("cast run gives the archive's calls", async () => {
  for (const [block, path] of [["0x1", ""], ["0xa", ""], ["0x1", "/foundry"], ["0xa", "/foundry"]]) {
    const traces = await rpc(devnet.archive_rpc, "debug_traceBlockByNumber", block, { tracer: "callTracer" });
    const chosen = [traces.at(-1), traces.findLast((t) => t.result.calls), traces.find((t) => t.result.error)].filter(Boolean);
    for (const { txHash, result } of chosen) {
      const { stdout, stderr } = cast("run", txHash, "--rpc-url", devnet.rpc + path);
      assert.match(stdout + stderr, result.error ? /Transaction failed/ : /Transaction successfully executed/);
      assert.deepEqual([...stdout.matchAll(/─ \[(\d+)\] /g)].map(([, gas]) => Number(gas)), innerGas(result), stdout);
    }
  }
});

test("cast run needs --evm-version osaka for CLZ, and only its default for much input", async () => {
  const [from] = await rpc(devnet.archive_rpc, "eth_accounts");
  const send = async (tx) => rpc(devnet.archive_rpc, "eth_getTransactionReceipt", await rpc(devnet.archive_rpc, "eth_sendTransaction", { from, ...tx }));
  const { contractAddress } = await send({ data: "0x6560011e5f55005f526006601af3" }); // stores the leading zeros of 1
  const counts = await send({ to: contractAddress });
  const long = await send({ to: from, data: `0x${"ff".repeat(2000)}`, gas: "0xcf08" });
  assert.deepEqual([counts.status, long.status], ["0x1", "0x1"]);
  await publish(counts.transactionHash, long.transactionHash);
  await publishState();
  const run = ({ transactionHash }, ...flags) => {
    const { stdout, stderr } = cast("run", transactionHash, "--rpc-url", devnet.rpc, ...flags);
    return stdout + stderr;
  };
  assert.match(run(counts), /NotActivated/);
  assert.match(run(counts, "--evm-version", "osaka"), /Transaction successfully executed/);
  assert.match(run(long), /Transaction successfully executed/);
  assert.match(run(long, "--evm-version", "osaka"), /gas floor/);
});

test("tracewell call encodes a signature's arguments as cast does", () => {
  const to = `0x${"12".repeat(20)}`;
  for (const args of [
    ["f(address,uint256,bool,int16,bytes3)(uint256)", to, "1.5ether", "true", "-300", "0x010203"],
    ["f(string,bytes,uint8[],string[2])", "héllo, world", `0x${"ab".repeat(33)}`, "[]", '["a,b", c]'],
    ["f((uint256,(string,address))[],uint64[2][])", `[(1e18,(x,${to})),(0x10,("",${to}))]`, "[[1,2],[3,4]]"],
  ]) {
    const evidence = join(scratch, `${args[0]}.evidence`);
    const { status, stderr } = tracewell("call", "--evidence", evidence, "--", to, ...args);
    assert.equal(status, 0, stderr);
    assert(tracewell("verify", "--full", evidence).stdout.includes(`${to} ${cast("calldata", "--", ...args).stdout.match(/^0x\w+\n/)[0]}`), args[0]);
  }
});
