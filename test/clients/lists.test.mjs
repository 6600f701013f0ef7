// The pages' lists, and the evidence that stands beside them.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { devnet, openPage, publishState, rpc, scratch, screens } from "./harness.mjs";

const called = (await rpc(devnet.archive_rpc, "eth_getBlockByNumber", "0x5", true)).transactions.map((tx) => tx.to).filter(Boolean);
const count = (to) => called.filter((other) => other === to).length, [busy] = called.toSorted((a, b) => count(b) - count(a));

async function openEvidence(t, subject) {
  await publishState();
  writeFileSync(join(scratch, "saved"), await rpc(devnet.rpc, "tracewell_getEvidence", subject));
  const page = await openPage(t, new URL("../../js/tracewell.html", import.meta.url).href);
  await page.getByLabel("Root file").setInputFiles(devnet.root);
  await page.getByLabel("Evidence file").setInputFiles(join(scratch, "saved"));
  return page;
}

test("a list keeps its rows and the reader's place, after Back and after a reload", async (t) => {
  const page = await openPage(t, `${devnet.rpc}/#${busy}@0..30`);
  const rows = page.locator("tbody tr");
  await page.getByText("Older blocks may have more").waitFor();
  for (let pages = 0; pages < 2; pages++) {
    const shown = await rows.count();
    await page.getByRole("button", { name: "Show older" }).click();
    await rows.nth(shown).waitFor();
  }
  const listed = await rows.allTextContents(), link = rows.last().locator("a").first();
  await link.scrollIntoViewIfNeeded();
  const place = await page.evaluate(() => scrollY);
  assert(place > 0);
  await link.click();
  await page.getByRole("heading", { name: /^Transaction \d/ }).waitFor();
  for (const back of [() => page.goBack(), () => page.reload()]) {
    await back();
    await page.waitForFunction((y) => Math.abs(scrollY - y) < 2 && document.querySelector(".list"), place);
    assert.deepEqual(await rows.allTextContents(), listed);
  }
});

test("every column of a list is on a phone's screen", async (t) => {
  const page = await openPage(t, `${devnet.rpc}/#${busy}@0..30`, { viewport: screens.phone });
  await page.getByText("These are all in").waitFor();
  assert(await page.evaluate(() => [...document.querySelectorAll("tbody td")].every((cell) => cell.getBoundingClientRect().right <= innerWidth)));
});

test("an account's evidence shows no failed list", async (t) => {
  const page = await openEvidence(t, { block: "0x5", address: busy });
  await page.getByText("To list its transactions").waitFor();
  await page.getByText("Verified in this browser").waitFor();
  assert.equal(await page.getByRole("button", { name: "Try again" }).count(), 0);
});

test("a proof of absence says that it is verified, and how far it reaches", async (t) => {
  const newest = await rpc(devnet.rpc, "eth_blockNumber");
  const page = await openEvidence(t, { fromBlock: "0x0", toBlock: newest, hash: `0x${"12".repeat(32)}` });
  await page.getByText(`No block up to ${Number(newest)} has this hash. ✓ Verified in this browser`).waitFor();
  assert.equal(await page.getByRole("button", { name: "Try again" }).count(), 0);
});

test("a list whose evidence is too large links to a shorter one, and has fields for its range", async (t) => {
  const page = await openPage(t, `${devnet.rpc}/#${busy}@0..30`);
  await page.getByText("These are all in").waitFor();
  const tooLarge = { code: -32002, message: "refused: too_large", data: { reason: "too_large", from: "0x0", to: "0xc" } };
  await page.context().route((url) => url.pathname === "/", (route) => route.fulfill({ json: { jsonrpc: "2.0", id: 1, error: tooLarge } }));
  await page.getByRole("button", { name: "Download evidence" }).click();
  const shorter = page.getByRole("link", { name: /^blocks 0 to \d+$/ });
  await shorter.waitFor();
  await page.context().unrouteAll();
  await shorter.click();
  await page.getByRole("heading", { name: /^Blocks 0 to (?!30)/ }).waitFor();

  await page.getByLabel("First block").fill("4");
  await page.getByLabel("Last block").fill("20");
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "Blocks 4 to 20" }).waitFor();
});
