// What a gateway's page checks by itself, and what it says that this rests on.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { crc32 } from "node:zlib";
import { devnet, openPage, publishState, rpc, savedBy, scratch, screens, tracewell } from "./harness.mjs";

/** Changes a byte of some evidence, and mends its checksum. */
function forged(base64) {
  const file = Buffer.from(base64, "base64");
  file[file.length >> 1] ^= 1;
  file.writeUInt32BE(crc32(file.subarray(0, -4)), file.length - 4);
  return file;
}

/** Serves the devnet's gateway below a path. It notes each method, and forges evidence once `lying` is set. */
async function startProxy(t) {
  const proxy = { methods: [], lying: false };
  const server = createServer(async (request, response) => {
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const method = body && JSON.parse(body).method;
    if (method) proxy.methods.push(method);
    const reply = await fetch(devnet.rpc + request.url.replace("/below", ""), { method: request.method, body, headers: { "Content-Type": "application/json" } });
    let text = await reply.text();
    if (proxy.lying && method === "tracewell_getEvidence") text = JSON.stringify({ result: forged(JSON.parse(text).result).toString("base64") });
    response.writeHead(reply.status, [...reply.headers].filter(([name]) => ["content-type", "content-security-policy"].includes(name))).end(text);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return Object.assign(proxy, { url: `http://127.0.0.1:${server.address().port}/below/` });
}

const verdict = (page) => page.getByText("Verified in this browser");

test("the page asks only for evidence, and refuses forged evidence", async (t) => {
  const proxy = await startProxy(t);
  const page = await openPage(t, `${proxy.url}#5:1`);
  await verdict(page).waitFor();
  await page.getByText(`This page and that root file both came from ${new URL(proxy.url).host}`).waitFor();
  assert.deepEqual(proxy.methods, ["tracewell_getEvidence"]);
  assert.equal(page.workers().length, 1);

  proxy.lying = true;
  await page.getByLabel("Transaction hash").click();
  await page.keyboard.press("ControlOrMeta+a");
  await page.keyboard.type("6:1\n");
  await page.getByText("Refused: invalid_proof").waitFor();
  assert.equal(await verdict(page).count(), 0);
});

test("the page takes a root file and evidence from the disk", async (t) => {
  const evidence = await rpc(devnet.rpc, "tracewell_getEvidence", "7:1");
  const peak = Buffer.alloc(32, 7); // of 16 blocks of another history
  const pin = { size: 16, root: `0x${peak.toString("hex")}`, checkpoint: Buffer.from([2, 16, 0, ...peak]).toString("base64") };
  const files = {
    "true.evidence": Buffer.from(evidence, "base64"), "false.evidence": forged(evidence), "root.json": readFileSync(devnet.root),
    "other.json": JSON.stringify({ ...JSON.parse(readFileSync(devnet.root, "utf8")), attesters: [], pin }),
  };
  const proxy = await startProxy(t);
  const page = await openPage(t, `${proxy.url}#5:1`, { viewport: screens.phone });
  async function choose(label, name) {
    writeFileSync(join(scratch, name), files[name]);
    await page.getByLabel(label).setInputFiles(join(scratch, name));
  }
  await verdict(page).waitFor();
  await page.getByText("Use your own root file").click();

  await choose("Root file", "other.json");
  await page.getByText("Refused: invalid_proof").waitFor();
  await choose("Root file", "root.json");
  await page.getByText("The root file is yours, but this page's code came from").waitFor();
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));

  proxy.methods.length = 0;
  await choose("Evidence file", "true.evidence");
  await page.getByRole("heading", { name: "Transaction 7:1" }).waitFor();
  assert(!proxy.methods.includes("tracewell_getEvidence"));
  await choose("Evidence file", "false.evidence");
  await page.getByText("Refused: invalid_proof").waitFor();
  assert.equal(await verdict(page).count(), 0);
});

test("tracewell.html needs no site, and says so", async (t) => {
  writeFileSync(join(scratch, "saved"), await rpc(devnet.rpc, "tracewell_getEvidence", "7:1"));
  const page = await openPage(t, new URL("../../js/tracewell.html", import.meta.url).href);
  await page.getByLabel("Root file").setInputFiles(devnet.root);
  await page.getByLabel("Evidence file").setInputFiles(join(scratch, "saved"));
  await page.getByText("This rests only on your root file and your copy of this page").waitFor();
});

test("the evidence of a list, saved from the page, is listed in tracewell.html with no gateway", async (t) => {
  await publishState();
  const calls = (await rpc(devnet.archive_rpc, "eth_getBlockByNumber", "0x5", true)).transactions.map((tx) => tx.to).filter(Boolean);
  const count = (to) => calls.filter((other) => other === to).length, [busy] = calls.toSorted((a, b) => count(b) - count(a));
  for (const [address, ending] of [[busy, "These are all in blocks 3 to 20."], [`0x${"77".repeat(20)}`, "There are none in blocks 3 to 20."]]) {
    const online = await openPage(t, `${devnet.rpc}/#${address}@3..20`);
    const [file] = await savedBy(() => online.getByRole("button", { name: "Download evidence" }).click());
    const want = tracewell("history", "--json", "--from", "3", "--to", "20", address).stdout;
    assert.equal(tracewell("verify", "--json", file).stdout, want);

    const page = await openPage(t, new URL("../../js/tracewell.html", import.meta.url).href);
    await page.getByLabel("Root file").setInputFiles(devnet.root);
    await page.getByLabel("Evidence file").setInputFiles(file);
    const places = want.split("\n").slice(0, -1).map((line) => JSON.parse(line)).map(({ block, index }) => `${block}:${index}`).reverse();
    const rows = page.locator("tbody td:first-child");
    await page.getByText("That none is missing").waitFor();
    for (let shown; (shown = await rows.count()) < places.length; await rows.nth(shown).waitFor()) await page.getByRole("button", { name: "Show older" }).click();
    await page.getByText(ending).waitFor();
    assert.deepEqual(await rows.allTextContents(), places);
    assert.equal(await page.locator("tbody a").count(), 0, "a row is a link that the file cannot answer");

    await page.evaluate((target) => (location.hash = target), `${address}@2..20`);
    await page.getByText(/^Refused/).waitFor();
    assert.equal(await verdict(page).count(), 0);
  }
});

test("a page that could not get the gateway's root file tries again", async (t) => {
  const page = await openPage(t, "about:blank");
  page.removeAllListeners("console"); // the browser logs the failed request
  await page.route("**/setup.json", (route) => route.fulfill({ status: 502, body: "" }));
  await page.goto(`${devnet.rpc}/#5:1`);
  await page.getByText("HTTP 502").waitFor();
  await page.unrouteAll();
  await page.getByRole("button", { name: "Try again" }).click();
  await verdict(page).waitFor();
});
