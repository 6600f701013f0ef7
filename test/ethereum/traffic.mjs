// Deploys OpenZeppelin's tokens and Uniswap 2 and 3 on a "geth --dev", and has each sender act once a round.
//
//   node traffic.mjs URL ROUNDS SENDERS [PAUSE_MS [GATE]]
//
// With GATE, the rounds begin once that file exists.

import fs from "node:fs";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { Interface, Wallet, getCreateAddress, id, MaxUint256, ZeroAddress } from "ethers";
import solc from "solc";

const require = createRequire(import.meta.url);
const url = process.argv[2], [rounds, count, pause = 0] = process.argv.slice(3, 6).map(Number), gate = process.argv[6];
let seed = 1;
const random = (n) => (seed = (seed * 48271) % 2147483647) % n;

async function rpc(calls) {
  const body = JSON.stringify(calls.map(([method, ...params], id) => ({ jsonrpc: "2.0", id, method, params })));
  const answers = await (await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body })).json();
  return answers.map((a, i) => { if (a.error && !/indexing/.test(a.error.message)) throw Error(calls[i][0] + ": " + a.error.message); return a.result; });
}
const chainId = BigInt((await rpc([["eth_chainId"]]))[0]);
const account = (key) => Object.assign(new Wallet(key), { next: 0 });
const owner = account("0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"); // the usual public test key
const users = Array.from({ length: count }, (_, i) => account(id("user " + i)));

async function sign(from, tx) {
  const type = tx.type ?? random(3), price = 15n * 10n ** 9n;
  const fees = type < 2 ? { gasPrice: price } : { maxFeePerGas: price, maxPriorityFeePerGas: 10n ** 9n };
  return from.signTransaction({ chainId, nonce: from.next++, gasLimit: 1_000_000, type, ...fees, ...tx });
}
async function send(signing) {
  const hashes = await rpc((await Promise.all(signing)).map((raw) => ["eth_sendRawTransaction", raw]));
  for (const end = Date.now() + 30_000; Date.now() < end; await sleep(5)) {
    const receipts = await rpc(hashes.map((h) => ["eth_getTransactionReceipt", h]));
    if (receipts.every(Boolean)) return receipts;
  }
  throw Error("not mined");
}
async function must(tx) {
  if ((await send([sign(owner, { gasLimit: big, ...tx })]))[0].status != "0x1") throw Error("set-up failed at nonce " + owner.next);
}
const big = "blockAccessListHash" in (await rpc([["eth_getBlockByNumber", "0x0", false]]))[0] ? 55_000_000 : 16_000_000;
async function deploy({ abi, bytecode, evm }, ...args) {
  const face = new Interface(abi), to = getCreateAddress({ from: owner.address, nonce: owner.next });
  await must({ data: "0x" + (bytecode ?? evm.bytecode.object).replace("0x", "") + face.encodeDeploy(args).slice(2) });
  return Object.assign((name, ...args) => ({ to, data: face.encodeFunctionData(name, args) }), { to });
}

const source = { language: "Solidity", sources: { T: { content: fs.readFileSync(new URL("Things.sol", import.meta.url), "utf8") } },
  settings: { optimizer: { enabled: true }, evmVersion: "cancun", outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } } };
const { T } = JSON.parse(solc.compile(JSON.stringify(source), { import: (p) => ({ contents: fs.readFileSync(require.resolve(p), "utf8") }) })).contracts;
const v3 = (pkg, name) => require(`@uniswap/v3-${pkg}/artifacts/contracts/${name}.sol/${name}.json`);

const tokens = [await deploy(T.Token), await deploy(T.Token)].sort((a, b) => (BigInt(a.to) < BigInt(b.to) ? -1 : 1)), [a, b] = tokens;
const art = await deploy(T.Art), odd = await deploy(T.Odd), weth = await deploy(require("@uniswap/v2-periphery/build/WETH9.json"));
const factory2 = await deploy(require("@uniswap/v2-core/build/UniswapV2Factory.json"), owner.address);
const router2 = await deploy(require("@uniswap/v2-periphery/build/UniswapV2Router02.json"), factory2.to, weth.to);
const factory3 = await deploy(v3("core", "UniswapV3Factory")), router3 = await deploy(v3("periphery", "SwapRouter"), factory3.to, weth.to);
const positions = await deploy(v3("periphery", "NonfungiblePositionManager"), factory3.to, weth.to, ZeroAddress);
const much = 10n ** 24n, never = 2n ** 40n;
for (const t of tokens) {
  await must(t("mint", owner.address, 100n * much));
  for (const spender of [router2, positions]) await must(t("approve", spender.to, MaxUint256));
}
await must(router2("addLiquidity", a.to, b.to, much, much, 0, 0, owner.address, never));
await must({ ...router2("addLiquidityETH", a.to, much, 0, 0, owner.address, never), value: much });
await must(positions("createAndInitializePoolIfNecessary", a.to, b.to, 3000, 2n ** 96n));
await must(positions("mint", [a.to, b.to, 3000, -6000, 6000, much, much, 0, 0, owner.address, never]));
await send(users.map((u) => sign(owner, { to: u.address, value: much })));
for (const t of tokens) {
  await send(users.map((u) => sign(u, t("mint", u.address, much))));
  for (const r of [router2, router3]) await send(users.map((u) => sign(u, t("approve", r.to, MaxUint256))));
}

const stranger = () => id("stranger " + random(1e9)).slice(0, 42), sum = () => BigInt(1 + random(1000)) * 10n ** 15n;
const acts = [
  () => ({ to: stranger(), value: sum() }),
  () => ({ to: stranger(), value: sum() }),
  () => tokens[random(2)]("transfer", stranger(), sum()),
  () => tokens[random(2)]("transfer", users[random(count)].address, sum()),
  (u) => router2("swapExactTokensForTokens", sum(), random(8) ? 0 : much, [b.to, a.to], u.address, never),
  (u) => ({ ...router2("swapExactETHForTokens", 0, [weth.to, a.to, b.to], u.address, never), value: sum() }),
  (u, i = random(2)) => router3("exactInputSingle", [tokens[i].to, tokens[1 - i].to, 3000, u.address, never, sum(), 0, 0]),
  () => art("mint"),
  () => a("airdrop", random(1e9), 6),
  () => [odd("hashes", 1 + random(40)), odd("precompiles", id("" + random(99))), odd("toggle", random(40)), { ...odd("mayfly"), value: 1 }, odd("starve", random(30000))][random(5)],
];
while (gate && !fs.existsSync(gate)) await sleep(100);
for (let round = 0; round < rounds; round++) {
  if (round % 10 == 0) {
    await rpc([["dev_addWithdrawal", { index: "0x" + round.toString(16), validatorIndex: "0x1", address: stranger(), amount: "0x10" }]]).catch(() => {});
    const other = account(id("delegates " + round));
    await send([sign(owner, { ...odd("toggle", 1), to: other.address, type: 4, authorizationList: [await other.authorize({ address: odd.to, chainId, nonce: 0 })] })]);
  }
  await send(users.map((u) => sign(u, acts[random(acts.length)](u))));
  await sleep(pause);
}
