// A peer's dashboard, in a browser.

import assert from "node:assert/strict";
import test from "node:test";
import { devnet, openPage } from "./harness.mjs";

const peer = devnet.peers[0];
const status = async () => (await fetch(`${peer.http}/status`)).json();

test("the dashboard shows the peer's own figures", async (t) => {
  const page = await openPage(t, peer.http);
  await page.getByRole("status").getByText("Serving").waitFor();
  await page.locator("#copies .figure").getByText("Every shard has 8 copies").waitFor({ timeout: 120_000 });
  assert.match(await page.locator("header").innerText(), new RegExp(`${peer.id} at ${peer.addr}`));
  assert.match(await page.locator("#disk .figure").innerText(), /^[\d.]+ MB of 5 GB$/);
  assert.equal(await page.locator("[data-count=peers]").innerText(), String(devnet.peers.length - 1));
  assert.doesNotMatch(await page.locator("body").innerText(), /undefined|NaN/);
  assert(await page.getByRole("alert").isHidden());

  await page.setViewportSize({ width: 360, height: 800 });
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "it scrolls sideways on a phone");
});

test("the dashboard follows the peer into trouble, and keeps its words as text", async (t) => {
  const page = await openPage(t, peer.http);
  const advice = "the disk refuses writes (<img src=x onerror=alert(1)>).";
  let body = JSON.stringify({ ...(await status()), state: "disk_failing", advice, copies: [0, 0, 0, 2, 0, 0, 0, 5, 40], behind_shards: 1, traffic: [] });
  await page.route("**/status", (route) => route.fulfill({ body }));
  await page.getByRole("status").getByText("Disk failing").waitFor();
  assert.equal(await page.getByRole("alert").textContent(), advice);
  assert.equal(await page.locator("#copies .figure").innerText(), "At least 3 of 8 copies");
  assert.equal(await page.locator("#repair .figure").innerText(), "Catching up on 1 shard");

  body = "";
  await page.getByRole("status").getByText("Not answering").waitFor();
});
