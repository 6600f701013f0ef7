// Finds a thread for the engine.

import script from "../dist/worker.js";
import { createEngine } from "./engine.js";

/**
 * @typedef {import("./engine.js").Report} Report
 * @typedef {object} Thread
 * @property {(order: import("./engine.js").Order) => void} send
 * @property {(busy: boolean) => void} [keepAlive] says whether the thread is to keep the process from ending
 * @property {() => void} [stop]
 */

/**
 * Starts a worker. Where there can be none, as in an extension's service worker, the engine runs in this thread.
 * @param {(report: Report) => void} report
 * @returns {Thread}
 */
export function startThread(report) {
  // An import would make bundlers look for Node's module.
  const threads = globalThis.process?.getBuiltinModule?.("node:worker_threads");
  if (threads) return nodeWorker(threads, report);
  try {
    return webWorker(report);
  } catch {
    return thisThread(report);
  }
}

/** @type {(report: (report: Report) => void) => Thread} */
function thisThread(report) {
  // Go is still on the stack when it reports, and a listener may make a request.
  return { send: createEngine((message) => queueMicrotask(() => report(message))) };
}

/** @type {(threads: typeof import("node:worker_threads"), report: (report: Report) => void) => Thread} */
function nodeWorker(threads, report) {
  const worker = new threads.Worker(script, { eval: true, execArgv: [] });
  worker.on("message", report);
  worker.on("error", (error) => report({ type: "failed", message: `the verifier has stopped: ${error}` }));
  return {
    send: (order) => worker.postMessage(order),
    keepAlive: (busy) => (busy ? worker.ref() : worker.unref()),
    stop: () => void worker.terminate(),
  };
}

/** @type {(report: (report: Report) => void) => Thread} */
function webWorker(report) {
  const url = URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
  const worker = new Worker(url);
  /** @type {import("./engine.js").Order} */
  let start;
  /** @type {Thread | undefined} */
  let standIn;
  let heard = false;
  worker.addEventListener("message", (event) => {
    heard = true;
    report(event.data);
  });
  worker.addEventListener("error", (event) => {
    if (heard) return report({ type: "failed", message: `the verifier has stopped: ${event.message}` });
    // A content security policy has barred the worker, which shows only now.
    standIn = thisThread(report);
    standIn.send(start);
  });
  return {
    send(order) {
      start ??= order;
      if (standIn) standIn.send(order);
      else worker.postMessage(order);
    },
    stop() {
      worker.terminate();
      URL.revokeObjectURL(url);
    },
  };
}
