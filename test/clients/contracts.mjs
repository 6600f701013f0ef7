// Contracts.sol as solc compiles it by default.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import solc from "solc";

/** The compiler's whole output. */
export const output = JSON.parse(solc.compile(JSON.stringify({
  language: "Solidity",
  sources: { "Contracts.sol": { content: readFileSync(new URL("Contracts.sol", import.meta.url), "utf8") } },
  settings: { outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } },
})));
assert.deepEqual((output.errors ?? []).filter((e) => e.severity === "error"), []);

function artifact(name) {
  const { abi, evm } = output.contracts["Contracts.sol"][name];
  return { abi, bytecode: `0x${evm.bytecode.object}` };
}

export const [token, proxy, payroll] = ["Token", "Proxy", "Payroll"].map(artifact);
