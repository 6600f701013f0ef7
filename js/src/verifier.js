// One run of the Go program, as its caller sees it.

import program from "../dist/program.js";
import { codes, ProviderRpcError } from "./error.js";
import { startThread } from "./thread.js";

/**
 * @typedef {import("./index.d.ts").SubscriptionMessage["data"]} SubscriptionEvent
 * @typedef {object} Listeners
 * @property {(index: number, message: string) => void} dropped
 * @property {(event: SubscriptionEvent) => void} event
 * @property {(error: ProviderRpcError) => void} unsubscribed is called if all subscriptions end
 */

/** The ID under which the start is awaited. */
const starting = 0;

/** @type {(reason: import("./index.d.ts").Reason, why: string) => ProviderRpcError} */
const refusal = (reason, why) => new ProviderRpcError({ code: codes.refused, message: `refused: ${reason}: ${why}`, data: { reason } });

/** @param {Uint8Array[]} parts of JSON, which it takes */
function parse(parts) {
  const bytes = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let filled = 0;
  for (const part of parts.splice(0)) {
    bytes.set(part, filled);
    filled += part.length;
  }
  return JSON.parse(new TextDecoder().decode(bytes));
}

export class Verifier {
  /** @type {Map<number, { resolve: (result: any) => void, reject: (error: Error) => void }>} */
  #pending = new Map();
  #lastID = starting;
  #thread;
  /** @type {Set<string>} */
  #subscriptions = new Set();
  #listeners;
  /** @type {ProviderRpcError | undefined} */
  ended;

  /**
   * @param {import("./engine.js").Setup} setup
   * @param {Listeners} listeners
   */
  constructor(setup, listeners) {
    this.#listeners = listeners;
    this.#thread = startThread((report) => {
      if (report.type === "ready") this.#pending.get(starting)?.resolve(undefined);
      else if (report.type === "failed") this.end(refusal("unavailable", report.message));
      else if (report.type === "unsubscribed") this.#unsubscribe(refusal(report.reason, report.message));
      else if (report.type === "unusable") this.end(new ProviderRpcError({ code: codes.invalidParams, message: report.message }));
      else if (report.type === "dropped") listeners.dropped(report.index, report.message);
      else if (report.type === "event") this.#pass(JSON.parse(report.json));
      else if (report.ok) this.#pending.get(report.id)?.resolve(parse(report.json));
      else this.#pending.get(report.id)?.reject(new ProviderRpcError(parse(report.json)));
    });
    this.#thread.send({ type: "start", program, ...setup });
    /** Gives the subject of the evidence, if there is any. */
    this.ready = this.#outcome(starting).then(() => setup.evidence && this.#send("tracewell_getSubject", ""));
    this.ready.catch((error) => this.end(error));
  }

  /** @type {(method: string, params: string) => Promise<any>} */
  async request(method, params) {
    await this.ready;
    const result = await this.#send(method, params);
    if (method === "eth_subscribe") this.#subscriptions.add(result);
    else if (method === "eth_unsubscribe") this.#subscriptions.delete(JSON.parse(params)[0].toLowerCase());
    this.#keepAlive();
    return result;
  }

  /** @param {SubscriptionEvent} event */
  #pass(event) {
    if (this.#subscriptions.has(event.subscription)) this.#listeners.event(event);
  }

  #keepAlive() {
    this.#thread.keepAlive?.(this.#pending.size + this.#subscriptions.size > 0);
  }

  /** @type {(method: string, params: string) => Promise<any>} */
  #send(method, params) {
    if (this.ended) throw this.ended;
    const id = ++this.#lastID;
    this.#thread.send({ type: "request", id, method, params });
    return this.#outcome(id);
  }

  /** @type {(id: number) => Promise<any>} */
  #outcome(id) {
    return new Promise((resolve, reject) => {
      this.#pending.set(id, { resolve, reject });
      this.#keepAlive();
    }).finally(() => {
      this.#pending.delete(id);
      this.#keepAlive();
    });
  }

  /** @param {ProviderRpcError} error what open requests are rejected with */
  end(error) {
    this.ended ??= error;
    this.#thread.stop?.();
    for (const { reject } of this.#pending.values()) reject(this.ended);
    this.#unsubscribe(this.ended);
  }

  /** @param {ProviderRpcError} error */
  #unsubscribe(error) {
    if (this.#subscriptions.size === 0) return;
    this.#subscriptions.clear();
    this.#keepAlive();
    this.#listeners.unsubscribed(error);
  }
}
