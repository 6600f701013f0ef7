// Contracts.sol as solc compiles it by default.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import solc from "solc";

/** Returns the compiler's whole output for a file of this folder. */
export function compile(file, ...extra) {
  const compiled = JSON.parse(solc.compile(JSON.stringify({
    language: "Solidity",
    sources: { [file]: { content: readFileSync(new URL(file, import.meta.url), "utf8") } },
    settings: { outputSelection: { "*": { "*": ["abi", "evm.bytecode.object", ...extra] } } },
  })));
  assert.deepEqual((compiled.errors ?? []).filter((e) => e.severity === "error"), []);
  return compiled;
}

export const output = compile("Contracts.sol");

function artifact(name) {
  const { abi, evm } = output.contracts["Contracts.sol"][name];
  return { abi, bytecode: `0x${evm.bytecode.object}` };
}

export const [token, proxy, payroll] = ["Token", "Proxy", "Payroll"].map(artifact);
