// How the JavaScript package shares out a browser's six connections, on a simulated clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Connections, ranks } from "../../js/src/connections.js";

const timeout = 7500, unknown = Infinity;

/** Makes lookups, each given as when it is asked for and how long its reply takes. Gives how many of those that have a reply were refused. */
async function refused(t, lookups) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const host = new Connections();
  let count = 0;
  for (const [at, takes] of lookups) {
    const send = (signal, replying) =>
      new Promise((resolve) => takes !== unknown && setTimeout(() => signal.aborted || (replying(), resolve({ kind: "result" })), takes));
    setTimeout(() => {
      const wanted = new AbortController();
      setTimeout(() => wanted.abort(), timeout);
      host.run(ranks.lookup, wanted.signal, send).catch(() => (count += takes === unknown ? 0 : 1));
    }, at);
  }
  while (Date.now() <= lookups.at(-1)[0] + timeout + 100) {
    t.mock.timers.tick(10);
    await settle();
  }
  return count;
}

const many = (length, lookup) => Array.from({ length }, (_, i) => lookup(i));

for (const [name, lookups] of Object.entries({
  "a burst of stored and unknown hashes": many(40, (i) => [0, i % 2 ? unknown : 300]),
  "a burst with the unknown ones first": [[0, 100], ...many(40, (i) => [500, i < 30 ? unknown : 100])],
  "a first burst with the unknown ones first": [...many(9, () => [0, unknown]), [0, 2000]],
  "a stored hash after unknown ones": [...many(8, () => [0, unknown]), [1500, 2000]],
  "stored hashes behind unknown ones, after a slow one": [[0, 4000], ...many(12, () => [5000, unknown]), ...many(3, () => [5500, 700])],
  "stored hashes behind unknown ones, after two slow ones": [[0, 4000], [0, 4000], ...many(12, () => [5000, unknown]), ...many(3, () => [5500, 700])],
  "a burst that takes nearly half of the timeout": many(12, () => [0, 3300]),
  "a stream of quick and slow lookups": many(60, (i) => [i * 200, i % 3 ? 100 : 2800]),
  "a burst of slow lookups": many(12, () => [0, 2800]),
  "a steady stream of slow lookups": many(60, (i) => [Math.max(i - 2, 0) * 500, 2800]),
})) {
  test(`no stored hash is refused in ${name}`, async (t) => assert.equal(await refused(t, lookups), 0));
}

/** Asks for checkpoints on a host whose six connections are taken, and whose calls end only when they are told to. */
function busyHost(t) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const host = new Connections(), sent = [];
  const ask = (key, wanted = new AbortController()) =>
    host.share(key, 0, wanted.signal, (signal) => new Promise((resolve) => sent.push({ key, signal, end: (kind) => resolve({ kind }) })));
  many(6, () => ask("first"));
  assert.equal(sent.length, 6, "a call that had been sent was shared");
  return { ask, sent, end: (i, kind = "result") => (sent[i].end(kind), settle()) };
}

test("requests share a gateway's call for a checkpoint until that is sent", async (t) => {
  const { ask, sent, end } = busyHost(t);
  const burst = many(200, () => ask("a"));
  ask("b");
  await end(0);
  ask("a");
  for (const i of [1, 2, 3, 4, 5, 6]) await end(i);
  assert.deepEqual(sent.slice(6).map(({ key }) => key), ["a", "b", "a"]);
  assert.equal((await Promise.all(burst)).length, 200);
});

test("a shared call that fails costs only one request its checkpoint", async (t) => {
  const { ask, sent, end } = busyHost(t);
  const burst = many(30, () => ask("a"));
  for (let i = 0; i < sent.length; i++) await end(i, i === 6 ? "refused" : "result");
  assert.equal((await Promise.all(burst)).filter(({ kind }) => kind !== "result").length, 1);
});

test("a shared call ends with the last request that wants it", async (t) => {
  const { ask, sent, end } = busyHost(t);
  const [unsent, first, second] = many(3, () => new AbortController());
  const dropped = assert.rejects(ask("a", unsent));
  unsent.abort();
  const replies = [first, second].map((wanted) => ask("a", wanted));
  await end(0);
  first.abort();
  assert.deepEqual(sent.slice(6).map(({ signal }) => signal.aborted), [false]);
  second.abort();
  assert(sent[6].signal.aborted);
  await Promise.all([dropped, ...replies.map((reply) => assert.rejects(reply))]);
});

/** Opens six reads whose replies take so long, and asks for a checkpoint just after. Gives how often reads were sent, and when that was. */
async function pollBesideReads(t, takes) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const host = new Connections(), { signal } = new AbortController(), seen = { reads: 0, polled: unknown };
  const read = () => new Promise((resolve) => (seen.reads++, takes !== unknown && setTimeout(() => resolve({ kind: "result" }), takes)));
  many(6, () => host.run(ranks.read, signal, read));
  host.share("a", timeout * 0.6, signal, async () => ((seen.polled = Date.now()), { kind: "result" }));
  while (Date.now() < timeout) {
    t.mock.timers.tick(10);
    await settle();
  }
  return seen;
}

test("a poll restarts no slow read", async (t) => assert.deepEqual(await pollBesideReads(t, 4200), { reads: 6, polled: 4200 }));

test("a poll is sent in time though reads hang", async (t) => assert((await pollBesideReads(t, unknown)).polled < timeout * 2 / 3));
