// The SHA-256 of pairs of hashes, four at a time, for the state tree's proofs. Go's compiler has no SIMD for WebAssembly,
// and no 32-bit arithmetic either, so this file writes a module of its own, which works in Go's memory.

/** @typedef {(number | Code)[]} Code bytes, in nested lists */

/** @type {(n: number) => Code} LEB128, for a signed number too */
const leb = (n) => (n >= -64 && n < 64 ? [n & 127] : [(n & 127) | 128, leb(n >> 7)]);
/** @type {(code: Code) => number[]} */
const bytesOf = (code) => /** @type {any[]} */ (code).flat(Infinity);
/** @type {(code: Code) => Code} */
const sized = (code) => ((bytes) => [leb(bytes.length), bytes])(bytesOf(code));
/** @type {(text: string) => Code} */
const name = (text) => sized([...new TextEncoder().encode(text)]);

const op = { loop: 0x03, end: 0x0b, branchIf: 0x0d, select: 0x1b, get: 0x20, set: 0x21, constant: 0x41, greater: 0x4a, add: 0x6a, subtract: 0x6b, multiply: 0x6c };
const simd = { shuffle: 0x0d, splat: 0x11, or: 0x50, xor: 0x51, bitSelect: 0x52, loadLane: 0x56, storeLane: 0x5a, left: 0xab, right: 0xad, add: 0xae };
const type = { none: 0x40, func: 0x60, v128: 0x7b, i32: 0x7f };

/** @type {(local: number) => Code} */
const get = (local) => [op.get, local];
/** @type {(local: number, value: Code) => Code} */
const set = (local, value) => [value, op.set, local];
/** @type {(n: number) => Code} */
const int = (n) => [op.constant, leb(n | 0)];
/** @type {(opcode: number, ...operands: Code[]) => Code} */
const vector = (opcode, ...operands) => [operands, 0xfd, opcode < 128 ? opcode : [opcode, 1]];
/** @type {(opcode: number) => (...operands: Code[]) => Code} */
const folding = (opcode) => (...operands) => operands.reduce((a, b) => vector(opcode, a, b));
const add = folding(simd.add), xor = folding(simd.xor);
/** @type {(n: number) => Code} */
const splat = (n) => vector(simd.splat, int(n));
/** @type {(local: number, bits: number) => Code} */
const shift = (local, bits) => vector(simd.right, get(local), int(bits));
/** @type {(local: number, bits: number) => Code} */
const rotate = (local, bits) => vector(simd.or, shift(local, bits), vector(simd.left, get(local), int(32 - bits)));
/** @type {(length: number) => number[]} */
const range = (length) => [...Array(length).keys()];
/** @type {(local: number) => Code} */
const swapBytes = (local) => set(local, [vector(simd.shuffle, get(local), get(local)), range(16).map((i) => i ^ 3)]);

/** @type {(count: number, degree: bigint) => number[]} The first 32 bits of the fractions of primes' roots, as FIPS 180-4 defines its constants. */
function roots(count, degree) {
  const primes = range(312).filter((n) => n > 1 && range(n).slice(2).every((d) => n % d));
  return primes.slice(0, count).map((prime) => {
    let root = 0n;
    for (let bit = 1n << 35n; bit > 0n; bit >>= 1n) if ((root | bit) ** degree <= BigInt(prime) << (32n * degree)) root |= bit;
    return Number(BigInt.asIntN(32, root));
  });
}

/** @type {(x: number, bits: number) => number} */
const turn = (x, bits) => (x >>> bits) | (x << (32 - bits));

/** Gives the message schedule of the padding that follows 64 bytes. */
function paddingSchedule() {
  const w = [1 << 31, ...Array(14).fill(0), 512];
  for (let t = 16; t < 64; t++) {
    const x = w[t - 15], y = w[t - 2];
    w[t] = (w[t - 16] + (turn(x, 7) ^ turn(x, 18) ^ (x >>> 3)) + w[t - 7] + (turn(y, 17) ^ turn(y, 19) ^ (y >>> 10))) | 0;
  }
  return w;
}

/** Gives the body of sumPairs(sums, pairs, count), for a count above 0. */
function body() {
  const [sums, pairs, count] = range(3), lanes = range(4).map((i) => 3 + i);
  const state = range(8).map((i) => 7 + i), saved = state.map((local) => local + 8), words = range(16).map((i) => 23 + i);
  const constants = roots(64, 3n), initial = roots(8, 2n), padding = paddingSchedule();

  /** @type {(t: number, input: Code) => Code} The eight locals take each other's roles, so nothing moves. */
  const round = (t, input) => {
    const [a, b, c, d, e, f, g, h] = range(8).map((i) => state[(i - t) & 7]);
    return [
      set(h, add(get(h), input, vector(simd.bitSelect, get(f), get(g), get(e)), xor(rotate(e, 6), rotate(e, 11), rotate(e, 25)))),
      set(d, add(get(d), get(h))),
      set(h, add(get(h), vector(simd.bitSelect, get(c), get(b), xor(get(a), get(b))), xor(rotate(a, 2), rotate(a, 13), rotate(a, 22)))),
    ];
  };
  /** @type {(t: number) => Code} */
  const extend = (t) => {
    const [w, x, y, z] = [16, 15, 7, 2].map((back) => words[(t - back) & 15]);
    return set(w, add(get(w), xor(rotate(x, 7), rotate(x, 18), shift(x, 3)), get(y), xor(rotate(z, 17), rotate(z, 19), shift(z, 10))));
  };
  /** @type {(opcode: number, base: number, stride: number, local: number, word: number, lane: number) => Code} */
  const access = (opcode, base, stride, local, word, lane) =>
    [vector(opcode, [get(base), get(lanes[lane]), int(stride), op.multiply, op.add], get(local)), 0, 4 * word, lane];

  return [
    2, lanes.length, type.i32, state.length + saved.length + words.length, type.v128,
    op.loop, type.none,
    // A lane that has no pair of its own repeats the first.
    lanes.map((local, i) => set(local, [int(i), int(0), get(count), int(i), op.greater, op.select])),
    words.map((w, i) => [range(4).map((lane) => set(w, access(simd.loadLane, pairs, 64, w, i, lane))), swapBytes(w)]),
    state.map((s, i) => set(s, splat(initial[i]))),
    constants.map((k, t) => [t < 16 ? [] : extend(t), round(t, add(get(words[t & 15]), splat(k)))]),
    state.map((s, i) => [set(s, add(get(s), splat(initial[i]))), set(saved[i], get(s))]),
    constants.map((k, t) => round(t, splat(k + padding[t]))),
    state.map((s, i) => [set(s, add(get(s), get(saved[i]))), swapBytes(s), range(4).map((lane) => access(simd.storeLane, sums, 32, s, i, lane))]),
    set(sums, [get(sums), int(4 * 32), op.add]),
    set(pairs, [get(pairs), int(4 * 64), op.add]),
    set(count, [get(count), int(4), op.subtract]),
    get(count), int(0), op.greater, op.branchIf, 0,
    op.end, op.end,
  ];
}

/** @typedef {(sums: number, pairs: number, count: number) => void} SumPairs takes two addresses, and a count above 0 */

/** @type {(memory: WebAssembly.Memory) => Promise<SumPairs>} */
export async function loadSumPairs(memory) {
  const section = { types: 1, imports: 2, functions: 3, exports: 7, code: 10 };
  const module = [
    0, 0x61, 0x73, 0x6d, 1, 0, 0, 0,
    section.types, sized([1, type.func, 3, type.i32, type.i32, type.i32, 0]),
    section.imports, sized([1, name("go"), name("memory"), 2, 0, 0]),
    section.functions, sized([1, 0]),
    section.exports, sized([1, name("sumPairs"), 0, 0]),
    section.code, sized([1, sized(body())]),
  ];
  const { instance } = await WebAssembly.instantiate(new Uint8Array(bytesOf(module)), { go: { memory } });
  return /** @type {SumPairs} */ (instance.exports.sumPairs);
}
