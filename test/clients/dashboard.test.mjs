// A peer's dashboard, in a browser.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { devnet, openPage, scratch, screens } from "./harness.mjs";

const peer = devnet.peers[0];
const status = async (peer) => (await fetch(`${peer.http}/status`)).json();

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
  let body = JSON.stringify({ ...(await status(peer)), state: "disk_failing", advice, copies: [0, 0, 0, 2, 0, 0, 0, 5, 40], behind_shards: 1, unchecked_shards: 0, traffic: [] });
  await page.route("**/status", (route) => route.fulfill({ body }));
  await page.getByRole("status").getByText("Disk failing").waitFor();
  assert.equal(await page.getByRole("alert").textContent(), advice);
  assert.equal(await page.locator("#copies .figure").innerText(), "At least 3 of 8 copies");
  assert.equal(await page.locator("#repair .figure").innerText(), "Catching up on 1 shard");

  const tone = () => page.locator("#state").evaluate((badge) => getComputedStyle(badge).color);
  const red = await tone();
  body = JSON.stringify({ ...JSON.parse(body), state: "joining", advice: "no other peer answers.", neighbours: 0, bundles: 3 });
  await page.getByRole("status").getByText("data at risk").waitFor();
  assert.equal(await tone(), red, "a last copy is not red");
  assert.equal(await page.locator("#repair .figure").innerText(), "No other peer answers");

  body = "";
  await page.getByRole("status").getByText("Not answering").waitFor();
});

/** Starts a devnet that a test may break, and gives its manifest and a way to start a peer again. */
async function breakableDevnet(t) {
  const dir = join(scratch, "breakable"), started = [];
  const start = ([program, ...args]) => {
    const child = spawn(program, args, { stdio: "ignore" });
    started.push({ child, ended: once(child, "exit") });
    return child.pid;
  };
  t.after(() => Promise.all(started.map(({ child, ended }) => (child.kill("SIGKILL"), ended))));
  start([process.env.TRACEWELL, "devnet", "--dir", dir, "--peers", "16", "--blocks", "30"]);
  while (!existsSync(join(dir, "devnet.json"))) await sleep(200, null, { signal: t.signal });
  return { ...JSON.parse(readFileSync(join(dir, "devnet.json"), "utf8")), restart: (peer) => (peer.pid = start(peer.command)) };
}

test("the dashboard is right as real peers leave and return, on each screen", { timeout: 600_000 }, async (t) => {
  const { peers: [watched, ...others], restart } = await breakableDevnet(t);
  const pages = await Promise.all(Object.values(screens).map((viewport) => openPage(t, watched.http, { viewport })));
  pages.forEach((page) => page.removeAllListeners("console")); // the browser logs each request to a peer that is down
  const shown = (selector, text) => Promise.all(pages.map((page) => page.locator(selector).getByText(text).waitFor({ timeout: 180_000 })));
  const read = (selector) => Promise.all(pages.map((page) => page.locator(selector).innerText()));
  const tones = () => Promise.all(pages.map((page) => page.locator("#state").evaluate((badge) => getComputedStyle(badge).color)));
  const signal = (peers, name) => peers.forEach((peer) => process.kill(peer.pid, name));
  await shown("#copies .figure", "Every shard has 8 copies");
  const [green] = await tones();

  await t.test("the count holds up when replaced peers return", async () => {
    const holders = others.toSorted((a, b) => (BigInt(`0x${a.id}`) ^ BigInt(`0x${watched.id}`)) < (BigInt(`0x${b.id}`) ^ BigInt(`0x${watched.id}`)) ? -1 : 1).slice(0, 4);
    signal(holders, "SIGKILL");
    await sleep(60_000); // a death is noticed in 15 s, and the place is kept for 45 s
    await shown("#copies .figure", "Every shard has 8 copies");
    // What they have missed of the growing chain shows once it is old enough to be compared.
    holders.forEach(restart);
    for (const end = Date.now() + 45_000; Date.now() < end; await sleep(100)) {
      assert((await status(watched)).fewest_copies >= 8, "it fell in /status");
      for (const text of await read("#copies .figure")) assert.equal(text, "Every shard has 8 copies or more");
    }
  });

  await t.test("it is not green with one copy left", async () => {
    // One other stays, and keeps the watched peer in touch with the network.
    signal(others.slice(1), "SIGSTOP");
    await shown("#copies .figure", /^At least [12] of 8/);
    await shown("#advice", "fewer than 5 hosts");
    for (const tone of await tones()) assert.notEqual(tone, green);
    for (const page of pages) assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "it scrolls sideways");
  });

  await t.test("it is not up to date after a restart, until it has heard from the others", async () => {
    signal([watched], "SIGKILL");
    await shown("#state", "Not answering");
    restart(watched);
    await shown("#state", /Joining|Serving/);
    for (const end = Date.now() + 3000; Date.now() < end; await sleep(100)) assert(!(await read("#repair .figure")).includes("Up to date"));
    signal(others, "SIGCONT");
    await shown("#repair .figure", "Up to date");
    await shown("#copies .figure", "Every shard has 8 copies");
    await shown("#state", /^Serving$/);
  });
});
