// A browser opens six connections to an HTTP/1.1 host, and queues further calls, however urgent they are.
// A search for an unknown hash can hold one for its whole timeout. So the provider shares them out itself.

/** A call of a lower rank is more urgent. A lookup asks for a hash, and is stalled once it has lost a connection for want of a reply. */
export const ranks = { checkpoint: 0, read: 1, lookup: 2, stalled: 3 };

/**
 * The first connections serve calls in order of arrival, so that none starves, and the rest serve the most urgent.
 * A lookup that is overdue gives way to the newest that has not been sent, on all but the very first.
 */
const connections = 6, inOrder = 4, kept = 2;

/** A lookup is overdue after twice the time of the second slowest of the last few that found their hashes, from leastWait to mostWait,
 * which leaves the next one time for its own reply. If only one has, it is loneWait at most. Before any has, it is firstWait. */
const lastFew = 16, leastWait = 250, mostWait = 4500, loneWait = 3500, firstWait = 1000;

/** @typedef {{ rank: number, asked: number, patience: number, sent: number, start: () => void, interrupt?: () => void }} Call */

/** The connections to one host. */
export class Connections {
  /** @type {Set<Call>} in order of arrival */
  #calls = new Set();
  /** @type {(Call | undefined)[]} */
  #holders = Array.from({ length: connections });
  /** @type {number[]} how long the last lookups waited for their results */
  #waits = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #review;
  /** @type {Map<string, { reply?: Promise<any>, callers: number, wanted: AbortController }>} the shared calls that have not been sent */
  #unsent = new Map();

  /**
   * Is run for a checkpoint. All with one key share the call that waits for a connection: it is sent after each of them has asked, so it is fresh for each.
   * A failure counts only for the first of them, and the others ask again.
   * @template {{ kind: string }} T
   * @param {string} key
   * @param {number} patience
   * @param {AbortSignal} wanted
   * @param {(signal: AbortSignal, replying: () => void) => Promise<T>} send
   * @returns {Promise<T>}
   */
  share(key, patience, wanted, send) {
    const shared = this.#unsent.get(key) ?? { callers: 0, wanted: new AbortController() };
    const close = () => this.#unsent.get(key) === shared && this.#unsent.delete(key);
    this.#unsent.set(key, shared);
    shared.callers++;
    wanted.addEventListener("abort", () => --shared.callers === 0 && (close(), shared.wanted.abort()));
    if (shared.reply) return shared.reply.then((reply) => (reply.kind === "result" || wanted.aborted ? reply : this.share(key, patience, wanted, send)));
    return (shared.reply = this.run(ranks.checkpoint, shared.wanted.signal, (signal, replying) => (close(), send(signal, replying)), patience));
  }

  /**
   * Runs send once it has a connection, and again if a more urgent call has taken that. It rejects when wanted is aborted.
   * @template {{ kind: string }} T
   * @param {number} rank
   * @param {AbortSignal} wanted
   * @param {(signal: AbortSignal, replying: () => void) => Promise<T>} send calls replying when the reply begins
   * @param {number} patience how long it waits before it takes a read's connection
   * @returns {Promise<T>}
   */
  run(rank, wanted, send, patience = 0) {
    return new Promise((resolve, reject) => {
      const leave = () => {
        this.#calls.delete(call);
        this.#holders = this.#holders.map((holder) => (holder === call ? undefined : holder));
        this.#assign();
      };
      /** @type {Call} */
      const call = {
        rank,
        asked: performance.now(),
        patience,
        sent: 0,
        start: () => {
          const attempt = new AbortController();
          let waited = 0;
          call.sent = performance.now();
          call.interrupt = () => attempt.abort();
          const sent = send(attempt.signal, () => {
            waited = performance.now() - call.sent;
            call.rank = Math.min(rank, ranks.read);
          });
          /** @param {T} [reply] */
          const end = (reply) => {
            if (attempt.signal.aborted) return;
            if (rank === ranks.lookup && reply?.kind === "result") this.#waits = [waited, ...this.#waits].slice(0, lastFew);
            resolve(sent);
            leave();
          };
          sent.then(end, () => end());
        },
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

  /** @type {(holder: Call, next: Call) => boolean} Until a hash has been found, all of a burst may be slow, so none gives way to another before mostWait. */
  #isOverdue(holder, next) {
    if (holder.rank !== ranks.lookup) return holder.rank === ranks.stalled;
    if (this.#waits.length === 0) return next.asked - holder.asked > firstWait || performance.now() - holder.sent > mostWait;
    const [slowest, second] = this.#waits.toSorted((a, b) => b - a);
    return performance.now() - holder.sent > Math.max(leastWait, second === undefined ? Math.min(2 * slowest, loneWait) : Math.min(2 * second, mostWait));
  }

  #assign() {
    const waiting = [...this.#calls].filter((call) => !this.#holders.includes(call));
    const rankAt = (/** @type {number} */ place) => this.#holders[place]?.rank ?? Number.MAX_SAFE_INTEGER;
    for (const place of [...this.#holders.keys()].toSorted((a, b) => rankAt(b) - rankAt(a))) {
      if (waiting.length === 0) break;
      const holder = this.#holders[place];
      let next = waiting[0];
      if (place >= inOrder) next = waiting.reduce((best, call) => (call.rank < best.rank ? call : best));
      else if (place >= kept) next = waiting.find((call) => call.rank < ranks.stalled) ?? next;
      if (holder) {
        const spared = holder.rank === ranks.read && performance.now() - next.asked < next.patience;
        if (place < inOrder || holder.rank <= next.rank || spared) {
          const unsent = waiting.findLast((call) => call.rank === ranks.lookup && this.#isOverdue(holder, call));
          if (place < kept || !unsent) continue;
          [next, holder.rank] = [unsent, ranks.stalled];
        }
        holder.interrupt?.();
      }
      waiting.splice(waiting.indexOf(next), 1);
      this.#holders[place] = next;
      next.start();
    }
    clearTimeout(this.#review);
    if (waiting.length > 0) this.#review = setTimeout(() => this.#assign(), leastWait / 5);
  }
}
