import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { loadSumPairs } from "../../js/src/sha256.js";

test("the verifier's own SHA-256 equals Node's for any count of pairs, and writes nothing else", async () => {
  const memory = new WebAssembly.Memory({ initial: 1 }), sumPairs = await loadSumPairs(memory), bytes = Buffer.from(memory.buffer);
  for (let count = 1; count <= 41; count++) {
    createHash("shake128", { outputLength: bytes.length }).update(`${count}`).digest().copy(bytes);
    const want = Buffer.from(bytes), sums = count, pairs = bytes.length - 64 * count; // a read past the pairs would trap
    for (let i = 0; i < count; i++) createHash("sha256").update(bytes.subarray(pairs + 64 * i, pairs + 64 * i + 64)).digest().copy(want, sums + 32 * i);
    sumPairs(sums, pairs, count);
    assert(bytes.equals(want), `${count} pairs`);
  }
});
