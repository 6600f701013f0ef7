/** A failed call. Its reason is set for a refusal. */
export class RPCError extends Error {
  constructor({ message, data }) {
    super(message.replace(/^(refused: \w+|invalid argument 0): /, ""));
    this.reason = data?.reason;
    this.data = data;
  }
}
