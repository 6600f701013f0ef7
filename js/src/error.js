/** Codes of JSON-RPC and of EIP-1193. -32603 is never used, since viem takes it for a revert. */
export const codes = { invalidRequest: -32600, invalidParams: -32602, refused: -32002, disconnected: 4900 };

export class ProviderRpcError extends Error {
  /** @param {{ code: number, message: string, data?: { reason: import("./index.d.ts").Reason } }} error */
  constructor({ code, message, data }) {
    super(message);
    this.name = "ProviderRpcError";
    this.code = code;
    this.data = data;
  }
}
