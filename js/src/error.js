/** Codes of JSON-RPC and of EIP-1193. */
export const codes = { invalidRequest: -32600, invalidParams: -32602, internal: -32603, disconnected: 4900 };

export class ProviderRpcError extends Error {
  /** @param {{ code: number, message: string, data?: { reason: import("./index.d.ts").Reason } }} error */
  constructor({ code, message, data }) {
    super(message);
    this.name = "ProviderRpcError";
    this.code = code;
    this.data = data;
  }
}
