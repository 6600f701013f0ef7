// JSON-RPC calls to an untrusted gateway. Only the decoded bytes enter Go's memory, which never shrinks.

/**
 * @typedef {{ kind: "result", bytes: Uint8Array }
 *   | { kind: "refused", reason: string, message: string }
 *   | { kind: "invalid" | "failed", message: string }} Reply
 */

/**
 * Makes a call whose result is in base64.
 * @param {string} url
 * @param {{ method: string, params: string[] }} call
 * @param {number} limit the most bytes that are read
 * @param {AbortSignal} signal
 * @returns {Promise<Reply>}
 */
export async function callGateway(url, call, limit, signal) {
  let result, error;
  try {
    const response = await fetch(url, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ jsonrpc: "2.0", id: 1, ...call }),
      credentials: "omit",
      redirect: "error", // a gateway must not choose whom its caller calls
      signal,
    });
    const text = await readText(response, limit);
    if (!response.ok) return { kind: "failed", message: `HTTP ${response.status} ${JSON.stringify(text.slice(0, 200).trim())}` };
    ({ result, error } = JSON.parse(text));
  } catch (cause) {
    return { kind: "failed", message: whyFailed(/** @type {Error} */ (cause)) };
  }
  if (error) return { kind: "refused", reason: onlyText(error.data?.reason), message: onlyText(error.message) };
  if (typeof result !== "string") return { kind: "failed", message: "its reply has no result" };
  try {
    return { kind: "result", bytes: fromBase64(result) };
  } catch {
    return { kind: "invalid", message: "its result is not base64" };
  }
}

/** @param {unknown} value */
const onlyText = (value) => (typeof value === "string" ? value.slice(0, 1000) : "");

/** @param {Error} error */
function whyFailed(error) {
  if (error instanceof SyntaxError) return "its reply is not JSON";
  if (error.cause instanceof Error) return error.cause.message || error.message;
  // A browser does not tell a page whether the gateway is away, or bars the page's origin.
  return error instanceof TypeError ? `${error.message} (is it running, and does its --allow-origin admit this page?)` : error.message;
}

/** @type {(response: Response, limit: number) => Promise<string>} */
async function readText(response, limit) {
  if (!response.body) return "";
  const reader = response.body.getReader();
  const decoder = new TextDecoder();
  let text = "";
  for (let size = 0; ; ) {
    const { value } = await reader.read();
    if (!value) break;
    if ((size += value.length) > limit) {
      await reader.cancel();
      throw new Error("its reply is larger than any evidence");
    }
    text += decoder.decode(value, { stream: true });
  }
  return text + decoder.decode();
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
