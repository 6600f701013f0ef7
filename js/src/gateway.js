// JSON-RPC calls to an untrusted gateway. Only the decoded bytes enter Go's memory, which never shrinks.
// No message has a gateway's words, since ethers and viem search errors for phrases such as "execution reverted".

import { Connections, ranks } from "./connections.js";

/**
 * @typedef {{ method: string, params: string[], timeout: number }} Call
 * @typedef {{ kind: "result", bytes: Uint8Array }
 *   | { kind: "refused", reason: string }
 *   | { kind: "invalid" | "failed", message: string }} Reply
 */

/** What a reply may have beside its result: characters, and brackets and commas. */
const maxEnvelope = 1 << 16, maxMarks = 1000;
/** One gateway's replies are read one at a time once they have this many bytes, so that its junk costs no more with many requests open. */
const longReply = 1 << 20;

/** A lone gateway's checkpoint takes a read's connection only after this share of the timeout, since nobody else could deliver that read.
 * Among several it does so at once: a poll that misses one of them may give an old block. */
const patientShare = 0.6;

/** @type {Map<string, Connections>} by origin */
const hosts = new Map();

/**
 * Makes a call whose result is in base64. It may reject once signal is aborted.
 * @param {string} url
 * @param {Call} call
 * @param {number} limit the most bytes that are read
 * @param {AbortSignal} signal
 * @param {boolean} lone whether the caller has no other gateway
 * @returns {Promise<Reply>}
 */
export function callGateway(url, call, limit, signal, lone) {
  if (!globalThis.location) return post(url, call, limit, signal); // Only browsers limit their connections.
  const { origin } = new URL(url), host = hosts.get(origin) ?? new Connections();
  hosts.set(origin, host);
  /** @type {(attempt: AbortSignal, replying: () => void) => Promise<Reply>} */
  const send = (attempt, replying) => post(url, call, limit, attempt, replying);
  if (call.method === "tracewell_getCheckpoint") return host.share(`${call.timeout} ${lone} ${url}`, lone ? call.timeout * patientShare : 0, signal, send);
  return host.run(/^0x\w{64}$/.test(call.params[0]) ? ranks.lookup : ranks.read, signal, send);
}

/** @type {(url: string, call: Call, limit: number, signal: AbortSignal, replying?: () => void) => Promise<Reply>} */
async function post(url, { timeout, ...call }, limit, signal, replying) {
  let result, error;
  try {
    const response = await fetch(url, {
      method: "POST",
      // Without the timeout, a gateway might wait longer for a dead peer than the provider waits for its checkpoint.
      headers: { "Content-Type": "application/json", Accept: `application/json;timeout=${Math.ceil(timeout)}`, ...(isLocal(url) && { "Accept-Encoding": "identity" }) },
      body: JSON.stringify({ jsonrpc: "2.0", id: 1, ...call }),
      credentials: "omit",
      redirect: "error", // a gateway must not choose whom its caller calls
      signal,
    });
    replying?.();
    if (!response.ok) {
      await response.body?.cancel();
      return { kind: "failed", message: `HTTP ${response.status}${response.status === 403 ? " (do its --allow-host and --allow-origin admit this caller?)" : ""}` };
    }
    const text = await readText(url, response, limit);
    if (text === undefined) return { kind: "failed", message: "its reply is larger than any proof" };
    if (isIntricate(text)) return { kind: "failed", message: "its reply is not that of a gateway" };
    ({ result, error } = JSON.parse(text) ?? {});
    // A gateway that delivers is asked first from then on, so this one would make every request dear.
    if (typeof result === "string" && text.length > 2 * result.length + maxEnvelope) return { kind: "failed", message: "its reply is padded" };
  } catch (cause) {
    return { kind: "failed", message: whyFailed(/** @type {Error} */ (cause)) };
  }
  if (error) return { kind: "refused", reason: onlyText(error.data?.reason) };
  if (typeof result !== "string") return { kind: "failed", message: "its reply has no result" };
  try {
    return { kind: "result", bytes: fromBase64(result) };
  } catch {
    return { kind: "invalid", message: "its result is not base64" };
  }
}

/** @type {(url: string) => boolean} Within one machine, compression costs more time than it saves. */
const isLocal = (url) => /^(localhost|127(\.\d+){3}|\[::1\])$/.test(new URL(url).hostname);

/** @param {unknown} value */
const onlyText = (value) => (typeof value === "string" ? value.slice(0, 1000) : "");

/**
 * Says whether JSON.parse might build many values, which would hold up this thread.
 * @param {string} text
 */
function isIntricate(text) {
  let marks = 0;
  for (const mark of "[{,") {
    for (let at = text.indexOf(mark); at >= 0 && marks <= maxMarks; at = text.indexOf(mark, at + 1)) marks++;
  }
  return marks > maxMarks;
}

/** @param {Error} error */
function whyFailed(error) {
  if (error instanceof SyntaxError) return "its reply is not JSON";
  // The cause's message may quote a certificate or a header.
  if (error.cause instanceof Error) return "code" in error.cause ? `the call failed with ${error.cause.code}` : "the call failed, or was redirected";
  // A browser does not tell a page whether the gateway is away, or bars the page's origin.
  return "the call failed (is it running, and does its --allow-origin admit this page?)";
}

/** @type {Map<string, Promise<void>>} When each gateway's last long reply will have been read. */
const turns = new Map();

/** @type {(url: string) => Promise<() => void>} Waits for a gateway's earlier long replies, and gives what ends the turn. */
function takeTurn(url) {
  const earlier = turns.get(url) ?? Promise.resolve();
  return new Promise((begin) => turns.set(url, earlier.then(() => new Promise(begin))));
}

/** @type {(url: string, response: Response, limit: number) => Promise<string | undefined>} Gives nothing past the limit. */
async function readText(url, response, limit) {
  if (!response.body) return "";
  const reader = response.body.getReader();
  const decoder = new TextDecoder();
  let text = "", endTurn;
  try {
    for (let size = 0; ; ) {
      const { value } = await reader.read();
      if (!value) return text + decoder.decode();
      if ((size += value.length) > limit) return void (await reader.cancel());
      if (size > longReply) endTurn ??= await takeTurn(url);
      text += decoder.decode(value, { stream: true });
    }
  } finally {
    endTurn?.();
  }
}

/** @type {(text: string) => Uint8Array<ArrayBuffer>} */
export function fromBase64(text) {
  if (Uint8Array.fromBase64) return Uint8Array.fromBase64(text);
  // Node's Buffer skips what is not base64, which the verifier then notices.
  if (globalThis.Buffer) return globalThis.Buffer.from(text, "base64");
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = binary.charCodeAt(i);
  return bytes;
}
