// What the tests share: the devnet that ./run has started, and a browser.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { browserPath } from "./browser.mjs";

assert(process.env.DEVNET, "start these tests with test/clients/run");

/** The devnet's devnet.json. */
export const devnet = JSON.parse(readFileSync(join(process.env.DEVNET, "devnet.json"), "utf8"));

/** A folder that is removed with the devnet. */
export const scratch = mkdtempSync(join(process.env.DEVNET, "..", "test-"));

/** Runs the program to its end, and gives its status, stdout and stderr. */
export const tracewell = (command, ...args) =>
  spawnSync(process.env.TRACEWELL, [command, "--root", devnet.root, ...args], {
    encoding: "utf8",
    env: { ...process.env, XDG_CACHE_HOME: scratch, HOME: scratch },
  });

/** Starts another gateway, and gives its URL and a function that stops it. */
export async function startGateway(...args) {
  const child = spawn(process.env.TRACEWELL, ["gateway", "--root", devnet.root, "--state", scratch, "--listen", "127.0.0.1:0", ...args], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const ended = once(child, "exit");
  for await (const url of createInterface(child.stdout)) {
    return { url, stop: () => (child.kill(), ended) };
  }
  assert.fail("the gateway did not start");
}

export async function rpc(url, method, ...params) {
  const response = await fetch(url, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }) });
  const { result, error } = await response.json();
  if (error) throw Object.assign(new Error(error.message), error);
  return result;
}

/** Makes the archive's blocks final, and waits until the peers have the transactions. */
export async function publish(...hashes) {
  await rpc(devnet.archive_rpc, "larchain_mine", 128);
  const deadline = Date.now() + 120_000;
  for (const hash of hashes) {
    while (!(await rpc(devnet.rpc, "eth_getTransactionReceipt", hash).catch((e) => assert(Date.now() < deadline, e)))) {
      assert(Date.now() < deadline, `the peers lack ${hash}`);
      await sleep(250);
    }
  }
}

/** Waits until the peers have every final block and its index. The bridge stores the newest first, but a key's proof has pieces in older ones. */
export async function publishState() {
  const final = Number((await rpc(devnet.archive_rpc, "eth_getBlockByNumber", "finalized", false)).number);
  for (const deadline = Date.now() + 120_000; ; await sleep(250)) {
    const { stored, indexed } = JSON.parse(readFileSync(join(process.env.DEVNET, "bridge", "progress.json"), "utf8"));
    if ([stored, indexed].every((ranges) => ranges?.[0]?.[1] >= final)) return;
    assert(Date.now() < deadline, `the bridge has only ${JSON.stringify({ stored, indexed })}`);
  }
}

/** Runs Foundry's cast. Offline, it asks nobody else for names and sources. */
export const cast = (...args) => spawnSync(fileURLToPath(new URL("node_modules/@foundry-rs/cast/bin.mjs", import.meta.url)), args,
  { cwd: scratch, encoding: "utf8", env: { PATH: process.env.PATH, HOME: scratch, FOUNDRY_OFFLINE: "true", NO_COLOR: "1" } });

/** The windows in which each fault of a page is looked for. */
export const screens = { desktop: { width: 1280, height: 900 }, phone: { width: 360, height: 740 } };

const downloads = mkdtempSync(join(scratch, "downloads-"));
let browser;
after(async () => (await browser)?.close());

/** Returns the files that an action has a browser save. */
export async function savedBy(action) {
  const earlier = readdirSync(downloads);
  await action();
  for (const deadline = Date.now() + 15_000; ; await sleep(50)) {
    const files = readdirSync(downloads).filter((name) => !earlier.includes(name)).map((name) => join(downloads, name));
    const finished = (file) => !/\.(part|crdownload)$|\/\.[^/]*$/.test(file) && statSync(file, { throwIfNoEntry: false })?.size > 0;
    if (files.length > 0 && files.every(finished)) return files;
    assert(Date.now() < deadline, "nothing was saved");
  }
}

/** Opens a page in headless Chromium, with a profile of its own. The test fails if the page logs an error or opens a dialog. */
export async function openPage(t, url, options = {}) {
  browser ??= chromium.launch({ executablePath: browserPath(), downloadsPath: downloads, args: ["--disable-gpu", "--disable-quic"] });
  const page = await (await browser).newPage({ viewport: screens.desktop, ...options });
  const problems = [];
  t.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  page.setDefaultTimeout(15_000);
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => (problems.push(`dialog: ${dialog.message()}`), dialog.dismiss()));
  await page.goto(url);
  return page;
}
