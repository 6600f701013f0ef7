// Calls to the gateway that served this page.

/** A failed call. Its reason is set if the gateway refused. */
export class RPCError extends Error {
  constructor({ message, data }) {
    super(message.replace(/^(refused: \w+|invalid argument 0): /, ""));
    this.reason = data?.reason;
  }
}

export async function call(method, ...params) {
  const response = await fetch("./", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
  });
  if (!response.ok) throw new Error(await response.text());
  const { result, error } = await response.json();
  if (error) throw new RPCError(error);
  return result;
}
