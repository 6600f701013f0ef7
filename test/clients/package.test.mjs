// The JavaScript package as its users get it: packed, and installed outside the checkout.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdirSync, readFileSync, statSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { crc32 } from "node:zlib";
import { buildSync } from "esbuild";
import { ethers } from "ethers";
import { chromium } from "playwright-core";
import { createPublicClient, custom, parseAbi } from "viem";
import { browserPath } from "./browser.mjs";
import { devnet, openPage, publish, rpc, scratch, screens, startGateway, tracewell } from "./harness.mjs";

const here = import.meta.dirname;
const source = join(here, "../../js");
const app = join(scratch, "app");
const root = readFileSync(devnet.root, "utf8");
const callTracer = { tracer: "callTracer" };
const unknownHash = `0x${"ab".repeat(32)}`;
/** Enough for a busy machine, since these tests are not about time. */
const timeout = 120_000;

async function run(cwd, command, ...args) {
  const { stdout } = await promisify(execFile)(command, args, { cwd }).catch((error) => assert.fail(`${error.message}${error.stdout}`));
  return stdout;
}
const tool = (name) => join(here, "node_modules/.bin", name);

/** What the tests do with ethers and viem, wherever they run. */
const journey = `
import { BrowserProvider } from "ethers";
import { createProvider } from "tracewell";
import { createPublicClient, custom } from "viem";

export { createProvider };
globalThis.journey = async (options, hashes) => {
  const provider = await createProvider(options);
  const ethers = new BrowserProvider(provider), viem = createPublicClient({ transport: custom(provider) });
  const seen = { traces: [], refusals: [] };
  for (const hash of hashes) {
    const params = [hash, { tracer: "callTracer" }];
    // As text, since the browser's driver cannot pass on a deep object.
    seen.traces.push(JSON.stringify(await ethers.send("debug_traceTransaction", params)), JSON.stringify(await viem.request({ method: "debug_traceTransaction", params })));
  }
  const deep = hashes.at(-1);
  seen.deep = [
    (await ethers.send("debug_traceTransaction", [deep, { tracer: "erc7562Tracer" }])).type, (await ethers.send("tracewell_explain", [deep])).transaction.root.type,
  ];
  const [hash] = hashes, receipt = await ethers.getTransactionReceipt(hash);
  seen.blockHashes = [
    receipt.blockHash, (await ethers.getTransaction(hash)).blockHash, (await ethers.getBlock(receipt.blockNumber, true)).hash,
    (await viem.getTransactionReceipt({ hash })).blockHash, (await viem.getTransaction({ hash })).blockHash, (await viem.getBlock({ blockHash: receipt.blockHash })).hash,
  ];
  seen.newest = [await ethers.getBlockNumber(), Number(await viem.getBlockNumber())];
  await ethers.send("debug_traceTransaction", ["${unknownHash}"]).catch(({ error }) => seen.refusals.push(error.code, error.data.reason));
  await viem.getBlock({ blockNumber: 1000000n }).catch((error) => seen.refusals.push(error.code, error.walk().data.reason));
  provider.close();
  return seen;
};`;

let tarball, createProvider, bundle, gateway, hashes, expected;

before(async () => {
  mkdirSync(app);
  tarball = join(scratch, (await run(source, "npm", "pack", "--silent", "--pack-destination", scratch)).trim());
  writeFileSync(join(app, "package.json"), `{"type": "module"}`);
  await run(app, "npm", "install", "--offline", "--no-audit", "--no-fund", tarball);
  for (const name of ["ethers", "viem", "@types"]) symlinkSync(join(here, "node_modules", name), join(app, "node_modules", name));
  writeFileSync(join(app, "journey.js"), journey);
  ({ createProvider } = await import(pathToFileURL(join(app, "journey.js"))));
  bundle = buildSync({ entryPoints: [join(app, "journey.js")], bundle: true, minify: true, write: false }).outputFiles[0].text;

  // Code that calls itself until the gas is gone needs the deepest stack.
  const archive = new ethers.JsonRpcProvider(devnet.archive_rpc);
  const signer = await archive.getSigner(3);
  const { contractAddress } = await (await signer.sendTransaction({ data: "0x675f5f5f5f5f305af15f5260086018f3", gasLimit: 300_000 })).wait();
  const deep = await signer.sendTransaction({ to: contractAddress, gasLimit: 30_000_000 });
  archive.destroy();
  await publish(deep.hash);

  gateway = await startGateway("--allow-origin", "*");
  hashes = [devnet.sample_tx, deep.hash];
  const traces = await Promise.all(hashes.map((hash) => rpc(devnet.archive_rpc, "debug_traceTransaction", hash, callTracer)));
  const { blockHash } = await rpc(devnet.archive_rpc, "eth_getTransactionByHash", hashes[0]);
  const final = Number((await rpc(devnet.archive_rpc, "eth_getBlockByNumber", "finalized", false)).number);
  expected = {
    traces: traces.flatMap((trace) => [JSON.stringify(trace), JSON.stringify(trace)]),
    deep: ["CALL", "CALL"],
    blockHashes: Array(6).fill(blockHash),
    newest: [final, final],
    refusals: [-32002, "not_found", -32002, "too_recent"],
  };
});

after(() => gateway?.stop());

async function serve(t, handler) {
  const server = createServer(handler);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Returns a provider, and the URLs that it has dropped. */
async function open(t, gateways, options) {
  const provider = await createProvider({ root, gateways, timeout, ...options });
  t.after(provider.close);
  const dropped = [];
  provider.on("message", ({ data }) => dropped.push(data.url));
  return { provider, dropped, ask: (method, ...params) => provider.request({ method, params }) };
}

const refused = (reason) => ({ code: -32002, data: { reason } });
const reply = (result) => JSON.stringify({ jsonrpc: "2.0", id: 1, result });

test("the package is at most 4 MB, and its source passes the linter and the type checker", async () => {
  assert(statSync(tarball).size <= 4_000_000);
  await run(source, tool("oxlint"), "--deny-warnings", "--deny", "suspicious", "--allow", "unicorn/require-post-message-target-origin", ".", import.meta.filename);
  await run(source, tool("tsc"));
});

test("the example of the docs runs to its end, and is right as TypeScript", async () => {
  const [, example] = readFileSync(join(here, "../../docs/javascript.md"), "utf8").match(/```js\n(.*?)```/s);
  for (const name of ["example.mjs", "example.ts"]) writeFileSync(join(app, name), example);
  assert.match(await run(app, process.execPath, "example.mjs", devnet.root, gateway.url, devnet.sample_tx), /^(CALL|CREATE) (success|reverted)\n$/);
  await run(app, tool("tsc"), "--noEmit", "--strict", "--skipLibCheck", "--module", "nodenext", "--types", "node", "example.ts");
});

test("ethers and viem trace in Node", async () => {
  assert.deepEqual(await globalThis.journey({ root, gateways: [gateway.url], timeout }, hashes), expected);
});

for (const [where, workers] of [["blob:", 1], ["'none'", 0]]) {
  test(`ethers and viem trace in a page with worker-src ${where}`, async (t) => {
    const site = await serve(t, (request, response) => {
      response.setHeader("Content-Security-Policy", `script-src 'self' 'wasm-unsafe-eval'; worker-src ${where}`);
      response.setHeader("Content-Type", request.url === "/app.js" ? "text/javascript" : "text/html");
      response.end(request.url === "/app.js" ? bundle : `<script src="app.js"></script>`);
    });
    const page = await openPage(t, site);
    if (workers === 0) await page.removeAllListeners("console"); // the browser logs what it bars
    const started = [];
    page.on("worker", (worker) => started.push(worker));
    assert.deepEqual(await page.evaluate((args) => globalThis.journey(...args), [{ root, gateways: [gateway.url], timeout }, hashes]), expected);
    assert.equal(started.length, workers);
  });
}

test("ethers and viem trace in an extension's service worker", async (t) => {
  const extension = join(scratch, "extension");
  mkdirSync(extension);
  writeFileSync(join(extension, "app.js"), bundle);
  writeFileSync(join(extension, "manifest.json"), JSON.stringify({
    manifest_version: 3, name: "wallet", version: "1", background: { service_worker: "app.js" },
    content_security_policy: { extension_pages: "script-src 'self' 'wasm-unsafe-eval'" },
  }));
  const browser = await chromium.launchPersistentContext(join(scratch, "profile"), {
    executablePath: browserPath(), ignoreDefaultArgs: ["--disable-extensions"], args: ["--disable-gpu", "--disable-quic", `--load-extension=${extension}`],
  });
  t.after(() => browser.close());
  const worker = browser.serviceWorkers()[0] ?? (await browser.waitForEvent("serviceworker"));
  assert.deepEqual(await worker.evaluate((args) => globalThis.journey(...args), [{ root, gateways: [gateway.url], timeout }, hashes]), expected);
});

/** Returns offsets into some bytes: all of the first and last ones, and a spread of the rest. */
const offsets = (length, first) => [...new Set([
  ...Array(first).keys(), ...Array.from({ length: 150 }, (_, i) => Math.floor((i * length) / 150)), ...Array.from({ length: 8 }, (_, i) => length - 1 - i),
])];

test("each gateway that changes a byte of the evidence is dropped, and the next is asked", async (t) => {
  const hash = (await rpc(devnet.rpc, "eth_getTransactionByBlockNumberAndIndex", "0x5", "0x1")).hash;
  const file = Buffer.from(await rpc(devnet.rpc, "tracewell_getEvidence", hash), "base64");
  const checksum = file.length - 4;
  let asked = 0;
  const mock = await serve(t, (request, response) => {
    const [at, changed] = [Number(request.url.slice(1)), Buffer.from(file)];
    changed[at] ^= 1 << at % 8;
    if (at < checksum) changed.writeUInt32BE(crc32(changed.subarray(0, checksum)), checksum);
    asked++;
    response.end(reply(changed.toString("base64")));
  });
  const format = 19; // another format may be a newer gateway's, and is no lie
  const liars = offsets(file.length, 80).filter((at) => at !== format).map((at) => `${mock}/${at}`);
  const trace = ["debug_traceTransaction", hash, callTracer];

  const mixed = await open(t, [...liars, `${mock}/${format}`, devnet.rpc]);
  assert.deepEqual(await mixed.ask(...trace), await rpc(devnet.archive_rpc, ...trace));
  assert.deepEqual(mixed.dropped, liars);

  const alone = await open(t, [liars.at(-20)]);
  asked = 0;
  await assert.rejects(alone.ask(...trace), refused("invalid_proof"));
  await assert.rejects(alone.ask("eth_blockNumber"), refused("invalid_proof"));
  assert.equal(asked, 1);
});

test("a byte changed anywhere in a reply gives the right answer or a refusal", async (t) => {
  const trace = ["debug_traceTransaction", devnet.sample_tx, callTracer];
  for (const call of [trace, ["eth_blockNumber"]]) {
    const right = await rpc(devnet.rpc, ...call);
    const body = Buffer.from(reply(await (call === trace ? rpc(devnet.rpc, "tracewell_getEvidence", devnet.sample_tx) : rpc(devnet.rpc, "tracewell_getCheckpoint"))));
    const mock = await serve(t, (request, response) => {
      const [at, changed] = [Number(request.url.slice(1)), Buffer.from(body)];
      changed[at] ^= 1 << at % 8;
      response.end(changed);
    });
    // A change in the envelope or in the base64's padding may do no harm, and then the search ends. So those come last.
    const rank = (at) => (body.subarray(at, at + 2).includes("=") ? -1 : at);
    const { ask, dropped } = await open(t, offsets(body.length, 40).toSorted((a, b) => rank(b) - rank(a)).map((at) => `${mock}/${at}`));
    await ask(...call).then((answer) => assert.deepEqual(answer, right), (error) => assert.equal(error.code, -32002));
    assert(call !== trace || dropped.length > 100, `${dropped.length} were dropped`);
  }
});

test("a gateway's refusal, silence or junk proves nothing, and drops nobody", async (t) => {
  let redirected = false;
  const mock = await serve(t, (request, response) => ({
    "/denies": () => response.end(JSON.stringify({ error: { code: -32002, message: "no\x1b[2J", data: { reason: "not_found" } } })),
    "/null": () => response.end(reply(null)),
    "/html": () => response.writeHead(502).end("<h1>Bad gateway</h1>"),
    "/redirects": () => response.writeHead(307, { Location: "/elsewhere" }).end(),
    "/elsewhere": () => response.end(String((redirected = true))),
    "/huge": () => response.end(Buffer.alloc(40 << 20, " ")),
    "/nested": () => response.end("[".repeat(1 << 20) + "]".repeat(1 << 20)),
    "/padded": () => response.end(reply("AAAA").padEnd(2 << 20)),
    "/silent": () => {},
  })[request.url]());
  const useless = ["denies", "null", "html", "redirects", "huge", "nested", "padded"].map((path) => `${mock}/${path}`);
  const receipt = ["eth_getTransactionReceipt", devnet.sample_tx];

  const alone = await open(t, useless);
  await assert.rejects(alone.ask(...receipt), { ...refused("unavailable"), message: /it says not_found;.*no result.*HTTP 502;.*redirect.*larger than.*not that of a gateway.*padded$/ });
  await assert.rejects(alone.ask("eth_getTransactionByBlockNumberAndIndex", "0x5", "0x0"), refused("unavailable"));
  await assert.rejects((await open(t, [`${mock}/silent`], { timeout: 200 })).ask(...receipt), refused("unavailable"));

  const mixed = await open(t, [`${mock}/silent`, useless[0], devnet.rpc], { timeout: 15_000 });
  assert.deepEqual(await mixed.ask(...receipt), await rpc(devnet.archive_rpc, ...receipt));
  assert.deepEqual([alone.dropped, mixed.dropped, redirected], [[], [], false]);
});

test("no words of a gateway's make viem or ethers report a revert, or a lack of funds", async (t) => {
  for (const words of ["execution reverted", "insufficient funds"]) {
    const mock = await serve(t, (request, response) => ({
      "/message": () => response.end(JSON.stringify({ error: { code: 3, message: words, data: "0x" } })),
      "/reason": () => response.end(JSON.stringify({ error: { code: -32002, data: { reason: words } } })),
      "/status": () => response.writeHead(500, words).end(words),
      "/header": () => request.socket.end(`HTTP/1.1 200 OK\r\n${words}\r\n\r\n`),
      "/text": () => response.end(words),
    })[request.url]());
    const { provider, ask } = await open(t, ["message", "reason", "status", "header", "text"].map((path) => `${mock}/${path}`));
    const address = unknownHash.slice(0, 42);
    await assert.rejects(ask("eth_call", { to: address }, "0x3"), (error) => error.data.reason === "unavailable" && !error.message.includes(words));
    const viem = createPublicClient({ transport: custom(provider) });
    await assert.rejects(viem.readContract({ address, abi: parseAbi(["function f()"]), functionName: "f", blockNumber: 3n }), (error) => !error.walk(({ name }) => /Revert|Funds/.test(name)));
    await assert.rejects(new ethers.BrowserProvider(provider).estimateGas({ to: address }), (error) => error.code !== "INSUFFICIENT_FUNDS");
  }
});

test("a gateway's long replies are read one at a time, and none is lost", async (t) => {
  const junk = Buffer.alloc(30 << 20, " ");
  let sent = 0, release;
  const released = new Promise((resolve) => (release = resolve));
  const mock = await serve(t, (request, response) => response.write(junk, () => {
    if (++sent === 1) setTimeout(() => release(sent), 2000);
    released.then(() => response.end());
  }));
  const { ask } = await open(t, [mock]);
  await Promise.all(["0x1", "0x2", "0x3"].map((block) => assert.rejects(ask("eth_getBlockReceipts", block), /not JSON/)));
  assert.deepEqual([await released, sent], [1, 3]);
});

test("true evidence of another transaction is a lie", async (t) => {
  const mock = await serve(t, async (request, response) => {
    await json(request);
    response.end(reply(await rpc(devnet.rpc, "tracewell_getEvidence", "5:0")));
  });
  await assert.rejects((await open(t, [mock])).ask("eth_getTransactionByBlockNumberAndIndex", "0x5", "0x1"), refused("invalid_proof"));
});

test("a gateway with an older root file serves a newer one, also from its cache", async (t) => {
  const number = await rpc(gateway.url, "eth_blockNumber");
  const block = await rpc(gateway.url, "eth_getBlockByNumber", number, true);
  await publish(await rpc(devnet.archive_rpc, "eth_sendTransaction", { from: (await rpc(devnet.archive_rpc, "eth_accounts"))[3], to: unknownHash.slice(0, 42) }));
  await rpc(devnet.archive_rpc, "larchain_mine", 64);
  const newer = join(scratch, "newer.json");
  copyFileSync(devnet.root, newer);
  await run(scratch, process.env.TRACEWELL, "pin", "--root", newer, "--source", devnet.archive_rpc);
  const { ask, dropped } = await open(t, [gateway.url], { root: readFileSync(newer, "utf8") });
  assert.deepEqual(await ask("eth_getBlockByNumber", number, true), block);
  assert.deepEqual(dropped, []);
});

test("its evidence is what the command line verifies", async (t) => {
  const { ask } = await open(t, [devnet.rpc]);
  writeFileSync(join(scratch, "saved"), await ask("tracewell_getEvidence", devnet.sample_tx));
  assert.deepEqual(JSON.parse(tracewell("verify", "--json", join(scratch, "saved")).stdout), await ask("debug_traceTransaction", devnet.sample_tx, callTracer));
});

/** Opens the page that verifies by itself, from the disk. */
async function openFilePage(t, options) {
  const page = await openPage(t, pathToFileURL(join(source, "tracewell.html")).href, options);
  page.setDefaultTimeout(timeout);
  const choose = async (label, path) => {
    const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.getByLabel(label).click()]);
    await chooser.setFiles(path);
  };
  return { page, choose, verdict: page.getByText("Verified in this browser") };
}

test("the page shows the evidence of an account with no gateway", async (t) => {
  const [address] = await rpc(devnet.archive_rpc, "eth_accounts"), file = join(scratch, "account.evidence");
  assert.equal(tracewell("state", "--block", "7", "--evidence", file, address).status, 0);
  const { page, choose, verdict } = await openFilePage(t, { offline: true });
  await choose("Root file", devnet.root);
  await choose("Evidence file", file);
  await verdict.waitFor();
  await page.getByText("Account at block 7").waitFor();
  await page.getByText(BigInt(await rpc(devnet.archive_rpc, "eth_getBalance", address, "0x7")).toLocaleString("en-US")).waitFor();
});

test("the page verifies an evidence file with no gateway, and refuses a changed one", async (t) => {
  const file = Buffer.from(await rpc(devnet.rpc, "tracewell_getEvidence", devnet.sample_tx), "base64");
  writeFileSync(join(scratch, "true.evidence"), file);
  file[file.length >> 1] ^= 1;
  file.writeUInt32BE(crc32(file.subarray(0, -4)), file.length - 4);
  writeFileSync(join(scratch, "false.evidence"), file);
  const { page, choose, verdict } = await openFilePage(t, { viewport: screens.phone, offline: true });

  await choose("Evidence file", join(scratch, "true.evidence"));
  await page.getByText("Choose a root file too").waitFor();
  await choose("Root file", devnet.root);
  await verdict.waitFor();
  await page.getByText(devnet.sample_tx).waitFor();
  await page.getByRole("button", { name: "details", exact: true }).first().click();
  assert.equal(page.workers().length, 1);
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));

  await page.getByRole("link", { name: "Tracewell" }).click();
  await page.getByLabel("Transaction hash").click();
  await page.keyboard.type(`${unknownHash}\n`);
  await page.getByText("Refused: unavailable").waitFor();

  await choose("Evidence file", join(scratch, "false.evidence"));
  await page.getByText("Refused: invalid_proof").waitFor();
  assert.equal(await verdict.count(), 0);
});

test("the page reads a file afresh when the same path is chosen again", async (t) => {
  const file = Buffer.from(await rpc(devnet.rpc, "tracewell_getEvidence", devnet.sample_tx), "base64");
  const { page, choose, verdict } = await openFilePage(t, { offline: true });
  const save = (label, content) => (writeFileSync(join(scratch, label), content), choose(label, join(scratch, label)));
  await save("Root file", root);
  await save("Evidence file", file);
  await verdict.waitFor();
  for (const [label, sound, shown] of [["Evidence file", file, "Refused: invalid_proof"], ["Root file", root, "not a usable root file"]]) {
    await save(label, sound.slice(0, -9));
    await page.getByText(shown).waitFor();
    assert.equal(await verdict.count(), 0);
    await save(label, sound);
    await verdict.waitFor();
  }
});

test("the page keeps what was typed or linked to before its files were chosen", async (t) => {
  const file = join(scratch, "block.evidence");
  writeFileSync(file, await rpc(devnet.rpc, "tracewell_getEvidence", "5"), "base64");
  for (const link of ["", "#5:1/0"]) {
    const { page, choose } = await openFilePage(t, { offline: true });
    await (link ? page.goto(page.url() + link) : page.getByLabel("Transaction hash").fill("5:1"));
    await choose("Root file", devnet.root);
    await choose("Evidence file", file);
    await page.getByRole("heading", { name: /^(Transaction|Block) 5/ }).waitFor();
    assert.equal(await page.locator("h1").innerText(), "Transaction 5:1");
    if (link) await page.locator(".row.selected").waitFor();
    await page.goto("about:blank");
    await page.goBack();
    await page.getByText(/Choose a root file|Verified in this browser/).waitFor();
    assert.equal(Boolean(await page.getByLabel("Root file").inputValue()), await page.getByText("Verified in this browser").isVisible());
  }
});

test("the page shows a contract whose evidence lacks its code, and another file after a reload", async (t) => {
  const { to: address } = await rpc(devnet.archive_rpc, "eth_getTransactionByHash", devnet.sample_tx), file = join(scratch, "bare.evidence");
  writeFileSync(file, await rpc(devnet.rpc, "tracewell_getEvidence", { block: "0x7", address }), "base64");
  const { page, choose } = await openFilePage(t, { offline: true });
  await choose("Root file", devnet.root);
  await choose("Evidence file", file);
  assert.equal(await page.getByText(/not in this evidence|Refused:/).innerText(), "not in this evidence");

  await page.reload();
  writeFileSync(file, await rpc(devnet.rpc, "tracewell_getEvidence", "5"), "base64");
  await choose("Root file", devnet.root);
  await choose("Evidence file", file);
  assert.equal(await page.getByRole("heading", { name: /^(Block 5|Refused)/ }).innerText(), "Block 5");
});

test("the page shows the evidence of a call, with its steps and its overrides", async (t) => {
  const { from, to, input, blockNumber } = await rpc(devnet.archive_rpc, "eth_getTransactionByHash", devnet.sample_tx), file = join(scratch, "call.evidence");
  const { page, choose, verdict } = await openFilePage(t, { offline: true });
  await choose("Root file", devnet.root);
  for (const stateOverrides of [undefined, { [from]: { nonce: "0x7" } }]) {
    writeFileSync(file, await rpc(devnet.rpc, "tracewell_getEvidence", { block: blockNumber, call: { from, to, input, stateOverrides } }), "base64");
    await choose("Evidence file", file);
    await page.getByText(stateOverrides ? "not the chain's own" : "It was only tried").waitFor();
    await page.getByRole("heading", { name: `Call at block ${Number(blockNumber)}` }).waitFor();
    assert.equal(await verdict.count(), 1);
  }
  await page.getByRole("button", { name: "details", exact: true }).first().click();
  await page.getByRole("button", { name: "Show steps" }).click();
  await page.getByRole("cell", { name: "PUSH1" }).first().waitFor();
});

test("the page keeps its trace when a file picker is cancelled, and its call after a reload", async (t) => {
  const file = join(scratch, "kept.evidence");
  writeFileSync(file, await rpc(devnet.rpc, "tracewell_getEvidence", "5"), "base64");
  const { page, choose, verdict } = await openFilePage(t, { offline: true }), files = [["Root file", devnet.root], ["Evidence file", file]];
  for (const pair of files) await choose(...pair);
  await verdict.waitFor();
  await page.evaluate(() => (location.hash = "5:1/0"));
  for (const order of [files, files.toReversed()]) {
    await page.locator(".row.selected").waitFor();
    await page.reload();
    for (const pair of order) await choose(...pair);
  }
  await page.locator(".row.selected").waitFor();
  for (const [label, path] of files) {
    await Promise.all([page.waitForEvent("filechooser"), page.getByLabel(label).click()]);
    await page.getByLabel(label).dispatchEvent("cancel");
    assert(path.endsWith((await page.getByLabel(label).inputValue()).replace("C:\\fakepath\\", "/") || "no file"));
  }
  await page.getByRole("heading", { name: "Transaction 5:1" }).waitFor();
  await page.evaluate(() => (location.hash = "6"));
  await page.getByText("does not show that this does not exist").waitFor();
});

test("the page verifies what a gateway sends", async (t) => {
  const { page, choose, verdict } = await openFilePage(t);
  await choose("Root file", devnet.root);
  await page.getByLabel("Gateway").click();
  await page.keyboard.type(`${gateway.url}\n`);
  await page.getByText("The newest block that can be traced").waitFor();
  await page.getByLabel("Transaction hash").click();
  await page.keyboard.type("5\n");
  await page.getByRole("link", { name: "5:1", exact: true }).click();
  await page.getByRole("heading", { name: "Transaction 5:1" }).waitFor();
  await verdict.waitFor();

  // A root file that pins 16 blocks of another history.
  const peak = Buffer.alloc(32, 7);
  const pin = { size: 16, root: `0x${peak.toString("hex")}`, checkpoint: Buffer.from([2, 16, 0, ...peak]).toString("base64") };
  writeFileSync(join(scratch, "other.json"), JSON.stringify({ ...JSON.parse(root), attesters: [], pin }));
  await choose("Root file", join(scratch, "other.json"));
  await page.getByText("Refused: invalid_proof").waitFor();
  assert.equal(await verdict.count(), 0);
});

test("the page tries again after its verifier could not start", async (t) => {
  const file = join(scratch, "again.evidence");
  writeFileSync(file, await rpc(devnet.rpc, "tracewell_getEvidence", "5"), "base64");
  const { page, choose, verdict } = await openFilePage(t, { offline: true });
  await page.goto(`${page.url()}#5`);
  await page.evaluate(() => {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function () {
      Worker.prototype.postMessage = postMessage;
      setTimeout(() => this.dispatchEvent(new MessageEvent("message", { data: { type: "failed", message: "out of memory" } })));
    };
  });
  await choose("Root file", devnet.root);
  await choose("Evidence file", file);
  await page.getByText("out of memory").waitFor();
  await page.getByText("Try again").click();
  await verdict.waitFor();
});

test("an evidence file takes as long as it needs", async (t) => {
  const evidence = Buffer.from(await rpc(devnet.rpc, "tracewell_getEvidence", "5"), "base64");
  assert.equal((await open(t, [], { evidence, timeout: 0.001 })).provider.subject, "5");
});

test("in a browser, hashes that a gateway does not find hold up no other request", async (t) => {
  const accepted = new Set(), unknown = unknownHash.slice(0, -1);
  const site = await serve(t, async (request, response) => {
    if (request.method !== "POST") return response.writeHead(200, { "Content-Type": "text/html" }).end();
    const { method, params } = await json(request);
    accepted.add(request.headers.accept);
    if (!params[0]?.startsWith(unknown)) response.end(reply(await rpc(devnet.rpc, method, ...params)));
  });
  const page = await openPage(t, site);
  await page.addScriptTag({ content: buildSync({ stdin: { contents: `export * from "tracewell"`, resolveDir: app }, bundle: true, globalName: "verifying", write: false }).outputFiles[0].text });
  const others = [["eth_blockNumber"], ["eth_getBlockTransactionCountByNumber", "0x5"], ["eth_getTransactionByHash", devnet.sample_tx]];
  const seen = await page.evaluate(async (given) => {
    const provider = await verifying.createProvider(given.options), outcomes = [];
    const ask = ([method, ...params]) => provider.request({ method, params }).catch(String).then((outcome) => outcomes.push(outcome));
    for (const digit of "01234567") ask(["eth_getTransactionReceipt", given.unknown + digit]);
    await new Promise((resolve) => setTimeout(resolve, given.options.timeout / 10)); // until all have been sent
    for (const call of given.others) await ask(call);
    return outcomes;
  }, { options: { root, gateways: [site], timeout: 30_000 }, unknown, others });
  assert.deepEqual(seen, await Promise.all(others.map((call) => rpc(devnet.rpc, ...call))));
  assert.deepEqual([...accepted], ["application/json;timeout=30000"]);
});

test("a verifier that dies fails its requests, and the next request starts another", async (t) => {
  const workers = [];
  const note = (worker) => workers.push(worker);
  process.on("worker", note);
  t.after(() => process.off("worker", note));
  const { ask } = await open(t, [await serve(t, () => workers[0].emit("error", new Error("out of memory")))]);
  await assert.rejects(ask("eth_blockNumber"), { ...refused("unavailable"), message: /out of memory/ });
  assert.equal(await ask("eth_chainId"), await rpc(devnet.rpc, "eth_chainId"));
});

test("a heavy call holds up no other request", async (t) => {
  const { ask } = await open(t, [devnet.rpc]);
  await ask("eth_getBlockByNumber", "0x3");
  // It hashes until its gas is gone.
  const hashing = { data: "0x5b6180005f20505f56", gas: "0x1c9c380" };
  const ended = new AbortController();
  const began = performance.now();
  const heavy = assert.rejects(ask("eth_call", hashing, "0x3"), /out of gas/).finally(() => ended.abort());
  let longest = 0;
  while (!ended.signal.aborted) {
    const asked = performance.now();
    await ask("eth_getBlockByNumber", "0x3");
    longest = Math.max(longest, performance.now() - asked);
  }
  await heavy;
  const whole = performance.now() - began;
  t.diagnostic(`a light request took ${longest} ms of ${whole}`);
  assert(longest < whole / 4);
});

test("endless answers share bounded memory", async () => {
  // Each step of this loop shows 64 KB of memory.
  const params = [{ data: "0x5f61ffff525b600556", gas: "0x40000" }, "0x3", { enableMemory: true }];
  writeFileSync(join(app, "endless.js"), `
    import { createProvider } from "tracewell";
    const provider = await createProvider(${JSON.stringify({ root, gateways: [devnet.rpc], timeout })});
    const ask = () => provider.request(${JSON.stringify({ method: "debug_traceCall", params })}).catch((error) => error.message);
    console.log(JSON.stringify([await Promise.all(Array.from({ length: 16 }, ask)), process.resourceUsage().maxRSS >> 10]));`);
  const [messages, megabytes] = JSON.parse(await run(app, process.execPath, "endless.js"));
  for (const message of messages) assert.match(message, /over 128 MiB|busy with other requests/);
  assert(messages.some((message) => message.includes("over 128 MiB")));
  assert(megabytes < 1500, `it took ${megabytes} MB`);
});

test("wrong usage is named", async (t) => {
  const gateways = [devnet.rpc];
  await assert.rejects(createProvider({ root: JSON.parse(root), gateways }), /text of a root file/);
  await assert.rejects(createProvider({ root: root.slice(0, -9), gateways }), /not a usable root file/);
  await assert.rejects(createProvider({ root, gateways: [] }), /at least one URL/);
  await assert.rejects(createProvider({ root, gateways: ["localhost:8545"] }), /http:\/\//);
  await assert.rejects(createProvider({ root, gateways, abis: [["function f(uint7)"]] }), /abis\[0\].*not an ABI type/);
  await assert.rejects(createProvider({ root, gateways, labels: { "0x12": "Alice" } }), /labels must map addresses/);

  const { provider, ask } = await open(t, gateways, { root: `\ufeff${root.replaceAll("\n", "\r\n")}` });
  await assert.rejects(ask("eth_mine"), { code: -32601 });
  await assert.rejects(ask("eth_getBlockByNumber", 5n), { code: -32602 });
  await assert.rejects(ask("eth_getTransactionByHash", "0x12"), { code: -32602 });
  await assert.rejects(ask("eth_sendRawTransaction", "0x"), refused("unsupported"));
  const interrupted = ask("eth_blockNumber");
  provider.close();
  await assert.rejects(interrupted, { code: 4900 });
  await assert.rejects(ask("eth_chainId"), { code: 4900 });
});
