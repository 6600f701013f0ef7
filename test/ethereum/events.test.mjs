// Filters and subscriptions at a gateway, while geth's chain grows.

import assert from "node:assert/strict";
import test from "node:test";
import { ethers } from "ethers";
import { bash, devnet, exampleChain, hex, node, rpc, start, traffic, until } from "./harness.mjs";

const place = (event) => (event.logIndex ? `${event.blockHash} ${event.logIndex}` : (event.hash ?? event));

test("filters and subscriptions give geth's logs and headers once, in order, also from the past", async (t) => {
  const newest = async (url) => Number(await rpc(url, "eth_blockNumber"));
  await bash("geth", exampleChain);
  const load = start("traffic", traffic(1e6, 3, 100));
  await until("there are blocks", async () => (await newest(node)) > 40);
  const net = await devnet("events", "genesis.json", "--depth", "0", "--peers", "10");

  const socket = new ethers.WebSocketProvider(net.rpc.replace("http", "ws")), events = new Map();
  t.after(() => socket.destroy());
  socket.websocket.addEventListener("message", ({ data }) => {
    const { params } = JSON.parse(data, (_, value) => value ?? undefined); // as at geth, a head has null for the fields of later forks
    if (params) events.set(params.subscription, [...(events.get(params.subscription) ?? []), params.result]);
  });
  const filter = { topics: [ethers.id("Transfer(address,address,uint256)")] }, before = await newest(net.rpc);
  const subscribe = (...params) => socket.send("eth_subscribe", params);
  const ids = {
    heads: await subscribe("newHeads"),
    logs: await subscribe("logs", filter),
    asGoAsks: await subscribe("logs", { ...filter, fromBlock: "0x0", toBlock: "latest" }),
    past: await subscribe("logs", { ...filter, fromBlock: "0x1" }),
    polled: await rpc(net.rpc, "eth_newFilter", filter),
    hashes: await rpc(net.rpc, "eth_newBlockFilter"),
  };
  const after = await newest(net.rpc);
  const last = await until("the chain has grown", async () => {
    const block = await newest(node), range = { fromBlock: hex(after + 1), toBlock: hex(block) };
    return block > after + 40 && (await rpc(node, "eth_getLogs", { ...filter, ...range })).length > 20 && block;
  });
  await load.stop();

  const of = (name) => events.get(ids[name]) ?? [];
  const headers = await Promise.all(Array.from({ length: last }, (_, i) => rpc(node, "eth_getHeaderByNumber", hex(i + 1))));
  const logs = await rpc(node, "eth_getLogs", { ...filter, fromBlock: "0x1", toBlock: hex(last) });
  const from = (block) => logs.filter((log) => Number(log.blockNumber) >= block);
  // Each began at some block between the two that were read.
  const want = { heads: (block) => headers.slice(block - 1), hashes: (block) => headers.slice(block - 1).map(({ hash }) => hash), logs: from, asGoAsks: from, polled: from, past: () => logs };
  for (const name of Object.keys(ids)) {
    const end = place(want[name](after + 1).at(-1));
    const count = await until(`the last event of ${name} comes`, async () => {
      if (name === "polled" || name === "hashes") {
        events.set(ids[name], [...of(name), ...(await rpc(net.rpc, "eth_getFilterChanges", ids[name]).catch((e) => (assert.equal(e.code, -32002, e), [])))]);
      }
      return of(name).findIndex((event) => place(event) === end) + 1;
    });
    const whole = want[name](before + 1);
    assert(count >= want[name](after + 1).length && count <= whole.length, `${name} has ${count} events`);
    assert.deepEqual(of(name).slice(0, count), whole.slice(-count), name);
  }
});
