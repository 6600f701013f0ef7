// What the tests share: the manual's commands, processes, and JSON-RPC.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { networkInterfaces } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

assert(process.env.WORK, "start these tests with test/ethereum/run");
assert.deepEqual(Object.keys(networkInterfaces()), ["lo"], "geth may run only where there is nothing but loopback");

/** The folder in which every command runs. */
export const dir = mkdtempSync(join(process.env.WORK, "test-"));

/** The URL at which the example chain's geth listens. */
export const node = "http://127.0.0.1:8545";

/** Gives the blocks of commands under one heading of the manual's page. */
export function manual(heading) {
  const section = readFileSync(new URL("../../docs/ethereum.md", import.meta.url), "utf8").split(/^## /m).find((s) => s.startsWith(heading + "\n"));
  return [...section.matchAll(/```sh\n(.*?)```/gs)].map((m) => m[1]);
}

/** The script that the README and the manual start geth with. */
export const exampleChain = readFileSync(new URL("../../scripts/example-chain", import.meta.url), "utf8");

/**
 * Starts geth as that script does, on a chain whose config gains a fork at some block, and gives the fork's time.
 * The chain begins tomorrow, so each block is one second after the last, on a machine of any speed.
 */
export async function startForkingGeth(block, addFork) {
  const genesisTime = Math.floor(Date.now() / 1000) + 86400, forkTime = genesisTime + block;
  await bash("geth", exampleChain.replace("| .gasLimit", `| .timestamp = "${hex(genesisTime)}" | ${addFork(forkTime)} | .gasLimit`));
  return forkTime;
}

/** Gives the command that deploys the contracts, and sends traffic. */
export const traffic = (...args) => ["node", fileURLToPath(new URL("traffic.mjs", import.meta.url)), node, ...args.map(String)];

const started = [];
after(() => Promise.all(started.map((p) => p.stop())));

/** Starts a command in a process group of its own. Its output goes to NAME.out. */
export function start(name, [program, ...args]) {
  const path = join(dir, name + ".out"), out = openSync(path, "a");
  const child = spawn(program, args, { cwd: dir, detached: true, stdio: ["ignore", out, out], env: { ...process.env, HOME: dir, XDG_CACHE_HOME: dir } });
  const ended = once(child, "exit").then(([status]) => status);
  const signal = (name) => {
    try {
      return process.kill(-child.pid, name);
    } catch {
      return false;
    }
  };
  const p = {
    pid: child.pid,
    ended,
    running: () => child.exitCode === null && child.signalCode === null,
    output: () => readFileSync(path, "utf8"),
    /** Ends the command, and all that it has left running. */
    stop: async () => signal("SIGTERM") && (await until(`${name} ends`, () => !signal(0))),
  };
  started.push(p);
  return p;
}

/** Runs a script to its end, which must be a success. What it starts with & runs on. */
export async function bash(name, script) {
  const p = start(name, ["bash", "-ec", script]);
  assert.equal(await Promise.race([p.ended, sleep(300_000, "no end", { ref: false })]), 0, `${script}\n${p.output()}`);
  return p;
}

/** Waits for a function to give something true, and gives that. */
export async function until(what, holds, seconds = 300) {
  for (const end = Date.now() + 1000 * seconds; ; await sleep(100)) {
    const value = await holds();
    if (value) return value;
    assert(Date.now() < end, `waited ${seconds} s until ${what}`);
  }
}

/** Starts a devnet on the node, and gives its devnet.json with the process. */
export async function devnet(name, genesis, ...flags) {
  const manifest = join(dir, name, "devnet.json");
  rmSync(manifest, { force: true });
  const p = start(name, ["tracewell", "devnet", "--dir", name, "--genesis", genesis, "--node", node, ...flags]);
  await until("the devnet is ready", () => (assert(p.running(), p.output()), existsSync(manifest)));
  return { ...p, ...JSON.parse(readFileSync(manifest, "utf8")) };
}

/** Gives the command of a running process, and the value of one of its flags. */
export function commandOf(pid) {
  const command = readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0").slice(0, -1);
  return { command, flag: (name) => command[command.indexOf(name) + 1] };
}

/** Kills a process, and waits until its URL is free. */
export async function kill(pid, url) {
  process.kill(pid, "SIGKILL");
  await until(`${url} is gone`, () => fetch(url).then(() => false, () => true));
}

/** Gives a program's /status, or {} while it does not answer. */
export const statusAt = (url) => fetch(url + "/status").then((r) => r.json(), () => ({}));

/** Gives the bytes of a call's result, as text. A new geth has no state behind its last 128 blocks until it has indexed them, which it begins every 15 s. */
export async function raw(url, method, ...params) {
  if (url !== node) return post(url, method, params);
  return until("geth has indexed its old states", () => post(url, method, params).catch((error) => {
    if (!error.message.includes("state not available")) throw error;
  }));
}

async function post(url, method, params) {
  const response = await fetch(url, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }) });
  const text = (await response.text()).trimEnd(), opening = '{"jsonrpc":"2.0","id":1,"result":';
  if (text.startsWith(opening)) return text.slice(opening.length, -1);
  const { error } = JSON.parse(text);
  throw Object.assign(new Error(), error, { message: `${method} ${JSON.stringify(params).slice(0, 200)}: ${error?.message ?? text.slice(0, 200)}` });
}

export const rpc = async (...call) => JSON.parse(await raw(...call));

/** Waits for a gateway to have a trace. */
export const traceable = (url, hash, seconds) =>
  until(`${hash} is traceable`, () => raw(url, "debug_traceTransaction", hash, { tracer: "callTracer" }).catch((e) => assert.equal(e.code, -32002, e)), seconds);

export const hex = (n) => "0x" + n.toString(16);

/** Maps a list, with some calls in progress at a time. */
export async function mapAtOnce(list, width, f) {
  const results = [];
  let next = 0;
  await Promise.all(Array.from({ length: width }, async () => {
    for (let i; (i = next++) < list.length; ) results[i] = await f(list[i], i);
  }));
  return results;
}

/** Gives the most memory that a process has held, in MB. */
export const peakMB = (pid) => Math.round(readFileSync(`/proc/${pid}/status`, "utf8").match(/VmHWM:\s*(\d+)/)[1] * 1024 / 1e6);

export const percentile = (values, share) => values.toSorted((a, b) => a - b)[Math.ceil(share * values.length) - 1];
