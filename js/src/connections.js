// A browser opens six connections to an HTTP/1.1 host, and queues further calls, however urgent they are.
// A search for an unknown hash can hold one for its whole timeout. So the provider shares them out itself.

/** A call of a lower rank is more urgent. A lookup asks for a hash, and is stalled once it has had no reply for stallTime. */
export const ranks = { checkpoint: 0, read: 1, lookup: 2, stalled: 3 };
const stallTime = 1000;

/** The first connections serve calls in order of arrival, each to its end, so that none starves. The rest serve the most urgent. */
const connections = 6, inOrder = 4;

/** @typedef {{ rank: number, start: () => void, interrupt?: () => void }} Call */

/** The connections to one host. */
export class Connections {
  /** @type {Set<Call>} in order of arrival */
  #calls = new Set();
  /** @type {(Call | undefined)[]} */
  #holders = Array.from({ length: connections });

  /**
   * Runs send once it has a connection, and again if a more urgent call has taken that. It rejects when wanted is aborted.
   * @template T
   * @param {number} rank
   * @param {AbortSignal} wanted
   * @param {(signal: AbortSignal, replying: () => void) => Promise<T>} send calls replying when the reply begins
   * @returns {Promise<T>}
   */
  run(rank, wanted, send) {
    return new Promise((resolve, reject) => {
      // Time in the queue counts, or the slow lookups of one burst would take each other's connections in turn.
      const stall = rank === ranks.lookup ? setTimeout(() => rerank(ranks.stalled), stallTime) : undefined;
      const leave = () => {
        clearTimeout(stall);
        this.#calls.delete(call);
        this.#holders = this.#holders.map((holder) => (holder === call ? undefined : holder));
        this.#assign();
      };
      /** @type {Call} */
      const call = {
        rank,
        start() {
          const attempt = new AbortController();
          call.interrupt = () => attempt.abort();
          const sent = send(attempt.signal, () => {
            clearTimeout(stall);
            rerank(Math.min(rank, ranks.read));
          });
          const end = () => {
            if (attempt.signal.aborted) return;
            resolve(sent);
            leave();
          };
          sent.then(end, end);
        },
      };
      const rerank = (/** @type {number} */ to) => {
        call.rank = to;
        this.#assign();
      };
      wanted.addEventListener("abort", () => {
        call.interrupt?.();
        reject(wanted.reason);
        leave();
      });
      this.#calls.add(call);
      this.#assign();
    });
  }

  #assign() {
    const waiting = [...this.#calls].filter((call) => !this.#holders.includes(call));
    const rankAt = (/** @type {number} */ place) => this.#holders[place]?.rank ?? Number.MAX_SAFE_INTEGER;
    for (const place of [...this.#holders.keys()].toSorted((a, b) => rankAt(b) - rankAt(a))) {
      if (waiting.length === 0) return;
      const next = place < inOrder ? waiting[0] : waiting.reduce((best, call) => (call.rank < best.rank ? call : best));
      const holder = this.#holders[place];
      if (holder && (place < inOrder || holder.rank <= next.rank)) continue;
      holder?.interrupt?.();
      waiting.splice(waiting.indexOf(next), 1);
      this.#holders[place] = next;
      next.start();
    }
  }
}
