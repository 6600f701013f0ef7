// The gateway's page in a browser, and the same transactions in a terminal.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { ethers } from "ethers";
import { output, payroll, proxy, token } from "./contracts.mjs";
import { devnet, openPage, publish, publishState, rpc, savedBy, scratch, screens, startGateway, tracewell } from "./harness.mjs";

const hostile = `<img src=x onerror=alert(1)><script>alert(2)</script>\x1b[2J\x1b]0;title\x07\u202e\n✓ fine`;
const workers = ["0x5aeda56215b167893e80b4fe645ba6d5bab767de", "0x821aea9a577a9b44299b9c15c88cf3087f3b5544"];
const abiFile = join(scratch, "solc-output.json");

const longReason = `AccessControl: account ${workers[0]} is missing role 0x${"ab".repeat(32)}`;

const plain = process.env.TRACEWELL === process.env.PLAIN_TRACEWELL;
const verdict = plain ? /Verified by this gateway.*Your browser checked nothing/ : "Verified in this browser";

let gateway, partly, failed, huge, denied, unlimited, stillborn, caught, deep;

before(async () => {
  const provider = new ethers.JsonRpcProvider(devnet.archive_rpc);
  const signer = await provider.getSigner(2);
  const deploy = ({ abi, bytecode }, ...args) => new ethers.ContractFactory(abi, bytecode, signer).deploy(...args);
  const logic = await deploy(token);
  const coin = logic.attach((await deploy(proxy, logic)).target);
  const payer = await deploy(payroll);
  await coin.initialize(10_000);
  await coin.transfer(payer, 1500);
  partly = (await payer.payEach(coin, workers, 1000, { gasLimit: 300_000 })).hash;
  failed = (await payer.payThenFail(coin, workers[0], hostile, { gasLimit: 300_000 })).hash;
  huge = (await payer.poll(8000, { gasLimit: 30_000_000 })).hash;
  denied = (await payer.payThenFail(coin, workers[0], longReason, { gasLimit: 300_000 })).hash;
  const send = async (tx) => (await signer.sendTransaction({ gasLimit: 300_000, ...tx })).hash;
  unlimited = await send({ to: workers[0], data: `0x095ea7b3${workers[1].slice(2).padStart(64, "0")}${"f".repeat(64)}feed` });
  stillborn = await send({ data: "0x5f5ffd" });
  // It makes a creation that reverts, goes on, and then reverts too.
  caught = await send({ data: "0x625f5ffd5f526003601d5ff060015f555f5ffd" });
  // It deploys code that calls itself until the gas is gone.
  const descent = await provider.getTransactionReceipt(await send({ data: "0x675f5f5f5f5f305af15f5260086018f3" }));
  deep = await send({ to: descent.contractAddress, gasLimit: 45_000 });
  provider.destroy();
  await publish(partly, failed, huge, denied, unlimited, stillborn, caught, deep);
  await publishState();

  writeFileSync(abiFile, JSON.stringify(output));
  const labels = { Token: coin, TokenLogic: logic, Payroll: payer };
  gateway = await startGateway("--abi", abiFile, ...Object.entries(labels).flatMap(([name, c]) => ["--label", `${c.target}=${name}`]));
});

after(() => gateway.stop());

const grouped = (number) => Number(number).toLocaleString("en-US");
const rows = (page) => page.locator(".row:visible");
const click = (page, name) => page.getByRole("button", { name, exact: true }).first().click();

/** Clicks a box and types over what it holds, key by key. */
async function type(page, role, text) {
  await page.getByRole(role).click();
  await page.keyboard.press("ControlOrMeta+a");
  await page.keyboard.type(text);
}

async function show(t, target, options) {
  const page = await openPage(t, `${gateway.url}/#${target}`, options);
  await page.getByText(verdict).waitFor();
  return page;
}

/** Asks the page itself, since page.url() hears of a change some time later. */
const fragment = (page) => page.evaluate(() => location.hash);

/** Runs a test at a desktop's width and at a phone's. */
function onEachScreen(name, body) {
  for (const [screen, viewport] of Object.entries(screens)) test(`${name}, on a ${screen}`, (t) => body(t, viewport));
}

test("a hash typed in gives the verdict, decoded calls and net changes", async (t) => {
  const page = await openPage(t, gateway.url, { deviceScaleFactor: 1.5 });
  await page.getByText("The newest block that can be traced is").waitFor();
  await type(page, "textbox", ` ${partly} `);
  await page.keyboard.press("Enter");
  await page.getByText(verdict).waitFor();

  const text = await page.locator("main").innerText();
  for (const expected of ["succeeded", "Payroll.payEach(token: Token", "Token.Transfer(from: Payroll", "Short(held: 500, wanted: 1000)", "-1,000", "+1,000"]) {
    assert(text.includes(expected), `no ${expected} in ${text}`);
  }
  await click(page, "Jump to failure");
  assert.match(await page.locator(".selected").innerText(), /DELEGATECALL.*origin/s);
  assert.equal(await fragment(page), `#${partly}/0.1.0`);
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
});

test("calls collapse, are found by search, and have links", async (t) => {
  const page = await show(t, partly);
  assert.equal(await rows(page).count(), 7);
  await click(page, "Collapse all");
  assert.equal(await rows(page).count(), 1);

  await type(page, "searchbox", "SKIPPED");
  assert.match(await page.locator(".selected:visible").innerText(), /Skipped\(worker/);
  await type(page, "searchbox", "delegatecall");
  await page.keyboard.press("Enter");
  assert.equal(await page.locator("output").innerText(), "2 of 2");

  const link = await page.getByRole("link", { name: "Link to call 0.0.0" }).getAttribute("href");
  await page.goto("about:blank");
  await page.goto(gateway.url + link);
  assert.match(await page.locator(".selected").innerText(), /TokenLogic\.transfer.*→ true/s);
});

test("a call's steps load a page at a time", async (t) => {
  const page = await show(t, partly);
  await click(page, "details");
  await click(page, "Show steps");
  await page.locator(".steps tbody tr").nth(199).waitFor();
  assert.equal(await page.locator(".steps tbody tr").count(), 200);
  await click(page, "Show more steps");
  await page.locator(".steps tbody tr").nth(200).waitFor();
});

test("a hostile revert string stays text", async (t) => {
  const escaped = String.raw`<img src=x onerror=alert(1)><script>alert(2)</script>\x1b[2J\x1b]0;title\a\u202e\n✓ fine`;
  const page = await show(t, failed);
  assert.equal(await page.getByText("rolled back").count(), 2);
  await click(page, "Jump to failure");
  await page.locator(".selected").getByRole("button", { name: "details" }).click();
  assert((await page.locator(".details").innerText()).includes(escaped));
  assert.equal(await page.locator("main :is(img, script)").count(), 0);

  const { status, stdout } = tracewell("trace", "--abi", abiFile, failed);
  assert.equal(status, 0);
  assert(stdout.includes(escaped), stdout);
  assert.doesNotMatch(stdout, /[\x00-\x09\x0b-\x1f\u202e]/);
});

test("downloaded evidence verifies offline", async (t) => {
  const page = await show(t, failed);
  const [file] = await savedBy(() => click(page, "Download evidence"));
  const verified = tracewell("verify", "--json", file);
  assert.equal(verified.status, 0, verified.stderr);
  assert.equal(verified.stdout, tracewell("trace", "--json", failed).stdout);
});

test("8,000 calls show a part at a time, and the last is a link away", async (t) => {
  const page = await show(t, huge);
  assert(await rows(page).count() <= 1000);
  await page.goto(`${gateway.url}/#${huge}/0.7999`);
  await page.locator(".selected").getByRole("link", { name: "Link to call 0.7999" }).waitFor();
  assert(await rows(page).count() <= 1000);
});

test("a block lists its transactions, and a refusal gives its reason", async (t) => {
  const page = await show(t, "5");
  await page.getByRole("link", { name: "5:1", exact: true }).click();
  await page.getByRole("heading", { name: "Transaction 5:1" }).waitFor();
  await page.goto(`${gateway.url}/#99999999`);
  await page.getByRole("heading", { name: "Refused: too_recent" }).waitFor();
  await page.goto(`${gateway.url}/#nonsense`);
  await page.getByText("is not a transaction hash").waitFor();
});

onEachScreen("the box takes spaces, slashes and pasted links", async (t, viewport) => {
  const page = await show(t, "5", { viewport });
  for (const [typed, fragment] of [
    ["5 : 1", "5:1"], ["5/2", "5:2"], ["5 0", "5:0"], [`https://explorer.example/tx/${partly}?tab=logs#eventlog`, partly],
    ["https://explorer.example/block/7#3", "7"], [`${gateway.url}/#${partly}/0.1`, `${partly}/0.1`], [`"${failed}",`, failed], [`${partly}/0.0.0`, `${partly}/0.0.0`],
    [`${partly}/0`, `${partly}/0`], ["block 6", "6"],
  ]) {
    await type(page, "textbox", typed);
    await page.keyboard.press("Enter");
    await page.waitForURL(`${gateway.url}/#${fragment}`);
    await page.getByText(verdict).waitFor();
  }
  for (const [typed, shown] of [["99,999,999", "block 99999999"], ["https://explorer.example/block/100,000", "block 100000"],
    ["what is 50% / this", '"what is 50% / this" is not'],
    ["1 020", '"1 020" could be a block or a position'], ["tx 5", '"tx 5" is not'], ["issue #12", '"issue #12" is not'], ["0xaf6d4e42", "a hash that is cut off"]]) {
    await type(page, "textbox", typed);
    await page.keyboard.press("Enter");
    await page.getByText(shown).waitFor();
  }
});

test("the page shows whole reasons, amounts and extra bytes, and claims only what happened", async (t) => {
  for (const [target, ...expected] of [
    [denied, longReason], [unlimited, `${ethers.MaxUint256}) + 2 extra bytes 0xfeed`], [stillborn, "Failed to create"],
    [caught, "in call 0 or below it", "origin unclear"],
  ]) {
    const text = await (await show(t, target)).locator("main").innerText();
    for (const words of expected) assert(text.includes(words), `no ${words} in ${text}`);
  }
});

test("search finds what a row shows, and a link works twice", async (t) => {
  const page = await show(t, failed);
  for (const words of ["rolled back", "transfer(", await page.locator(".gas").first().innerText()]) {
    await type(page, "searchbox", words);
    assert.match(await page.locator("output").innerText(), /^1 of/, words);
  }
  await page.goto(`${gateway.url}/#${partly}/0.0`);
  await page.getByText("Payroll.payEach").waitFor();
  await page.getByRole("button", { name: "Calls and logs of call 0.0", exact: true }).click();
  await page.evaluate(() => document.querySelector(".selected").classList.remove("selected"));
  await page.getByRole("link", { name: "Link to call 0.0", exact: true }).click();
  await page.locator(".selected").waitFor();
});

onEachScreen("a click on a link selects its call, and the address names it", async (t, viewport) => {
  const page = await show(t, caught, { viewport });
  for (const [name, path] of [["call 0", "0"], ["Link to call 0.0", "0.0"], ["Link to call 0", "0"]]) {
    await page.getByRole("link", { name, exact: true }).click();
    await page.locator(".selected").getByRole("link", { name: `Link to call ${path}`, exact: true }).waitFor();
    assert.equal(await fragment(page), `#${caught}/${path}`);
  }
});

test("the search box takes a number with commas, and lets Tab go on", async (t) => {
  const page = await show(t, partly);
  await type(page, "searchbox", "1,000");
  assert.match(await page.locator("output").innerText(), /^1 of/);
  await page.keyboard.press("Tab");
  assert.equal(await page.locator(":focus").innerText(), "Expand all");
});

test("steps that are opened by keyboard keep the focus", async (t) => {
  const page = await show(t, partly);
  await click(page, "details");
  await page.getByRole("button", { name: "Show steps" }).focus();
  while (await page.locator(".steps button").count()) {
    const before = await page.locator(".steps tbody tr").count();
    await page.keyboard.press("Enter");
    await page.locator(".steps tbody tr").nth(before).waitFor();
    assert.equal(await page.locator(".steps :focus").count(), 1);
  }
});

test("a download says that it waits, and a second click starts no other", { skip: !plain }, async (t) => {
  const page = await show(t, failed);
  const held = [];
  await page.route(`${gateway.url}/`, (route) => held.push(route));
  const button = page.getByRole("button", { name: "Download evidence" });
  await Promise.all([page.waitForRequest(`${gateway.url}/`), button.dblclick()]);
  assert.equal(await button.innerText(), "Download evidence …");
  while (held.length === 0) await page.evaluate(() => {});
  await Promise.all([page.waitForEvent("download"), held[0].continue()]);
  assert.equal(await button.innerText(), "Download evidence");
  assert.equal(held.length, 1);
});

test("a page that has verified the evidence saves it once, and asks nobody", { skip: plain }, async (t) => {
  const page = await show(t, failed);
  await page.route(`${gateway.url}/`, (route) => route.abort());
  const saved = await savedBy(async () => {
    await page.getByRole("button", { name: "Download evidence" }).dblclick({ delay: 100 });
    await page.waitForTimeout(500); // for a second file to show
  });
  assert.equal(saved.length, 1);
});

test("a proxy's empty answer is shown by its status", async (t) => {
  const page = await show(t, "5");
  page.removeAllListeners("console"); // the browser logs the failed request
  await page.route(`${gateway.url}/`, (route) => route.fulfill({ status: 502, body: "" }));
  await page.getByRole("link", { name: "Next" }).click();
  await page.getByText("HTTP 502").waitFor();
});

test("a long label wraps on a phone", async (t) => {
  const labelled = await startGateway("--label", `${workers[0]}=${"Treasury".repeat(6)}`);
  t.after(labelled.stop);
  const page = await openPage(t, `${labelled.url}/#${partly}`, { viewport: screens.phone });
  await page.getByText(verdict).waitFor();
  const edges = await page.locator(".address", { hasText: "Treasury" }).evaluateAll((all) => all.map((e) => e.getBoundingClientRect().right));
  assert(edges.length > 0 && Math.max(...edges) <= screens.phone.width, String(edges));
});

test("a gateway that has gone is named", async (t) => {
  const page = await show(t, "5");
  page.removeAllListeners("console"); // the browser logs the failed request
  await page.route(`${gateway.url}/`, (route) => route.abort());
  await page.getByRole("link", { name: "Next" }).click();
  await page.getByText(plain ? "cannot be reached" : "is it running").waitFor();
});

test("narrow screens cut no slot, and squeeze no deep call", async (t) => {
  const tablet = await show(t, "10:6", { viewport: { width: 768, height: 800 } });
  assert(await tablet.locator(".changes .scroll").evaluate((e) => e.scrollWidth <= e.clientWidth));
  const phone = await show(t, deep, { viewport: screens.phone });
  const widths = await phone.locator(".what").evaluateAll((all) => all.map((e) => e.clientWidth));
  assert(widths.length > 60 && Math.min(...widths) >= 160, String(widths));
});

test("a phone shows whole amounts and reasons", async (t) => {
  for (const target of [partly, failed]) {
    const page = await show(t, target, { viewport: screens.phone });
    const cutOff = await page.locator(".gain, .loss, .failure, .what, .changes td").evaluateAll((all) =>
      all.filter((e) => e.getBoundingClientRect().right > document.documentElement.clientWidth).map((e) => e.textContent));
    assert.deepEqual(cutOff, []);
    if (process.env.SCREENSHOT) await page.screenshot({ path: `${process.env.SCREENSHOT}.phone.png`, fullPage: true });
  }
});

onEachScreen("the address names the highlighted call", async (t, viewport) => {
  const page = await show(t, partly, { viewport });
  assert.equal(await page.locator(".selected").count(), 0);
  assert.equal(await fragment(page), `#${partly}`);
  await page.goto(`${gateway.url}/#${partly}/0.0`);
  await page.locator(".selected").waitFor();
  await type(page, "searchbox", "delegatecall");
  await page.keyboard.press("Enter");
  assert.equal(await fragment(page), await page.locator(".selected a.link").getAttribute("href"));
  await page.goto(`${gateway.url}/#${partly}/0.9`);
  await page.locator(".selected").waitFor({ state: "detached" });
  await page.getByText("This transaction has no call 0.9").waitFor();
});

onEachScreen("Back returns to the same place in a block", async (t, viewport) => {
  const page = await show(t, "10", { viewport: { ...viewport, height: 500 } });
  const link = page.getByRole("link", { name: "10:40", exact: true });
  await link.scrollIntoViewIfNeeded();
  const left = await page.evaluate(() => scrollY);
  assert(left > 500);
  await link.click();
  await page.getByRole("heading", { name: "Transaction 10:40" }).waitFor();
  await page.goBack();
  await link.waitFor();
  assert.equal(await page.evaluate(() => scrollY), left);
});

onEachScreen("a gateway that hangs is given up on", async (t, viewport) => {
  const page = await show(t, "5", { viewport });
  await page.clock.install();
  await page.route(`${gateway.url}/`, () => {}); // never answered
  await Promise.all([page.waitForRequest(`${gateway.url}/`), page.getByRole("link", { name: "Next" }).click()]);
  await page.clock.fastForward(31_000);
  await page.getByText(plain ? "The gateway has not answered in 30 s" : "Refused: unavailable").waitFor({ timeout: 45_000 }); // a worker has the real clock
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await click(page, "Try again");
  await page.getByRole("heading", { name: "Block 6" }).waitFor();
});

test("a page from elsewhere can call only a gateway that allows it", async (t) => {
  const site = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  await once(site, "listening");
  const origin = `http://127.0.0.1:${site.address().port}`;
  const allowing = await startGateway("--allow-origin", origin);
  t.after(() => (site.close().closeAllConnections(), allowing.stop()));

  const page = await openPage(t, origin);
  for (const event of ["console", "pageerror"]) page.removeAllListeners(event); // the browser logs what it blocks
  const ask = (url) =>
    fetch(url, { method: "POST", headers: { "Content-Type": "application/json" }, body: '{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}' })
      .then((response) => response.status, () => "blocked");
  assert.equal(await page.evaluate(ask, allowing.url), 200);
  assert.equal(await page.evaluate(ask, gateway.url), "blocked");
});

for (const [screen, viewport] of Object.entries(screens)) {
  test(`an address shows its account at any block, on a ${screen}`, async (t) => {
    const { to, blockNumber } = await rpc(devnet.archive_rpc, "eth_getTransactionByHash", partly);
    const page = await openPage(t, gateway.url, { viewport });
    await type(page, "textbox", `https://explorer.example/address/${ethers.getAddress(to)}#code`);
    await page.keyboard.press("Enter");
    await page.getByText(`Account at block ${grouped(await rpc(gateway.url, "eth_blockNumber"))}`).waitFor();
    await page.getByText(`${to} (Payroll)`).waitFor();
    await page.getByText("the block's state root").waitFor();
    await page.getByText(/^[\d,]+ bytes$/).click();
    assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than the window");

    for (const [block, paid] of [[blockNumber - 1, 0], [Number(blockNumber), 1]]) {
      await page.getByLabel("At block").click();
      await page.keyboard.press("ControlOrMeta+a");
      await page.keyboard.type(`${block}`);
      await page.keyboard.press("Tab");
      await page.keyboard.type("0");
      await click(page, "Read");
      await page.getByText(`Storage at block ${grouped(block)}`).waitFor();
      await page.getByText(ethers.toBeHex(paid, 32)).waitFor();
    }
    const [file] = await savedBy(() => click(page, "Download evidence"));
    assert.equal(JSON.parse(tracewell("verify", "--json", file).stdout), ethers.toBeHex(1, 32));
  });
}

test("text with an address is understood whole, or gets a message", async (t) => {
  const { to, blockHash } = await rpc(devnet.archive_rpc, "eth_getTransactionByHash", partly);
  const page = await openPage(t, gateway.url), box = page.locator("#target");
  for (const [typed, shown] of [
    [`${to} at block #5`, "Account at block 5"], [`${to}@#6`, "Account at block 6"], [`${to}, block 7`, "Account at block 7"],
    [`${to}: 2@8`, "Storage at block 8"], [`"${gateway.url}/#${to}:2@9",`, "Storage at block 9"],
  ]) {
    await box.fill(typed);
    await box.press("Enter");
    await page.getByRole("heading", { name: shown, exact: true }).waitFor();
  }
  for (const typed of [
    `${to}@earliest`, `${to}@1.200`, `${to}@1,2`, `${to}@5:2`, `${to}@${blockHash}`, `${to}@0x8d93cf9a`, `block 5 of ${to}`,
    `${to}:${"10".padStart(64, "0")}`, `https://explorer.example/address/${to}?block=5`, `${blockHash}:1`,
  ]) {
    await box.fill(typed);
    await box.press("Enter");
    await page.getByRole("alert").getByText(`"${typed}" is not`).waitFor();
    assert.equal(await box.inputValue(), typed);
  }
});

test("an address needs no 0x, Latest is a block, and a mistake leaves the form", async (t) => {
  const [address] = await rpc(devnet.archive_rpc, "eth_accounts"), bare = address.slice(2);
  const page = await openPage(t, `${gateway.url}/#${bare}@4`), box = page.locator("#target");
  await page.getByRole("heading", { name: "Account at block 4" }).waitFor();
  for (const [typed, shown] of [["Latest", /^Block [\d,]+$/], [`${bare}:0 at block 5`, "Storage at block 5"], [`${bare}:0x${"1".repeat(64)} at block 7`, "Storage at block 7"], [` "${bare.toUpperCase()}" `, "Account at block"]]) {
    await box.fill(typed);
    await box.press("Enter");
    await page.getByRole("heading", { name: shown }).waitFor();
  }
  for (const [block, slot, shown] of [["1o", "", "is not ADDRESS"], ["6", "zero", "is not ADDRESS"], ["99999999", "0", "not known to be final"], ["6", "0", "Storage at block 6"]]) {
    await page.getByLabel("At block").fill(block);
    await page.getByLabel("Storage slot").fill(slot);
    await click(page, "Read");
    await page.getByText(shown).waitFor();
    assert.equal(await page.getByLabel("At block").inputValue(), block);
  }
});

test("latest is read afresh, and typing mistakes are named", async (t) => {
  const [address] = await rpc(devnet.archive_rpc, "eth_accounts");
  const page = await openPage(t, `${gateway.url}/#${address}`), box = page.locator("#target");
  await page.getByLabel("At block").fill("");
  await Promise.all([page.waitForRequest((request) => request.postData()?.includes(plain ? "eth_blockNumber" : "tracewell_getCheckpoint")), click(page, "Read")]);
  for (const [typed, shown] of [["latest", /^Block [\d,]+$/], [address.slice(0, -1), /has 39 digits, and an address has 40/]]) {
    await box.fill(typed);
    await box.press("Enter");
    await page.getByText(shown).waitFor();
  }
  await page.route(`${gateway.url}/`, (route) => route.fulfill({ contentType: "text/html", body: "<h1>Log in</h1>" }));
  await box.fill("5");
  await box.press("Enter");
  await page.getByText("is not JSON").waitFor();
});

test("an account and its slot are saved under two names, and fit a phone with big text", async (t) => {
  const [address] = await rpc(devnet.archive_rpc, "eth_accounts"), names = new Set();
  const page = await openPage(t, gateway.url, { viewport: { width: 240, height: 500 } });
  for (const [slot, heading] of [["", "Account"], [":1", "Storage"]]) {
    await page.goto(`${gateway.url}/#${address}${slot}@5`);
    await page.getByRole("heading", { name: heading }).waitFor();
    assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than the window");
    const [download] = await Promise.all([page.waitForEvent("download"), click(page, "Download evidence")]);
    names.add(download.suggestedFilename());
  }
  assert.equal(names.size, 2);
});

test("a phone shows a match beside the search box, and the link to a deep failure", async (t) => {
  const page = await openPage(t, `${gateway.url}/#${deep}`, { viewport: screens.phone });
  const search = page.getByLabel("Search calls and logs");
  await search.fill("out of gas");
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than the window");
  for (const shown of [search, page.locator(".row.selected")]) {
    const { y, height } = await shown.boundingBox();
    assert(y >= 0 && y + height <= screens.phone.height, `${shown} is at ${y}`);
  }
});

const historyOf = (...args) => tracewell("history", "--json", ...args).stdout.trim().split("\n").map((line) => JSON.parse(line)).reverse();
const positions = (page) => page.locator("tbody td:first-child").allTextContents();

for (const [screen, viewport] of Object.entries(screens)) {
  test(`an address lists its transactions, newest first, each linked to its trace, on a ${screen}`, async (t) => {
    const calls = new Map();
    for (const { to } of (await rpc(devnet.archive_rpc, "eth_getBlockByNumber", "0x5", true)).transactions) if (to) calls.set(to, (calls.get(to) ?? 0) + 1);
    const [[busy]] = [...calls].sort((a, b) => b[1] - a[1]);
    const all = historyOf("--to", "30", busy), want = all.filter(({ block }) => block <= all.at(-60).block);
    const page = await openPage(t, gateway.url, { viewport });
    await type(page, "textbox", `${busy} at block ${want[0].block}`);
    await page.keyboard.press("Enter");
    await page.getByText("These are all in").waitFor();
    assert((await positions(page)).length < want.length, "the first page has them all");
    for (let shown; (shown = (await positions(page)).length) < want.length; ) {
      await click(page, "Show older");
      await page.locator("tbody tr").nth(shown).waitFor();
    }
    await page.getByText(`These are all in blocks 0 to ${want[0].block}. That none is missing rests on the attesters`).waitFor();
    assert.deepEqual(await positions(page), want.map(({ block, index }) => `${block}:${index}`));
    assert.equal(await page.getByRole("button", { name: "Show older" }).count(), 0);
    assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than the window");

    const { block, index, hash } = want.at(-1);
    await page.getByRole("link", { name: `${block}:${index}`, exact: true }).click();
    await page.getByText(`Transaction ${block}:${index}`).waitFor();
    const { from } = await rpc(devnet.archive_rpc, "eth_getTransactionByHash", hash);
    await page.getByRole("link", { name: from }).click();
    await page.getByText("These are all in").waitFor();
    const [newest] = historyOf(from);
    assert.equal((await positions(page))[0], `${newest.block}:${newest.index}`);
  });
}

test("an address that was never used says so", async (t) => {
  const page = await openPage(t, `${gateway.url}#0x${"77".repeat(20)}`);
  await page.getByText(/There are none in blocks 0 to \d+/).waitFor();
});
