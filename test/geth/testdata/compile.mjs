// Compiles Cases.sol three ways into cases.json: npm install && node compile.mjs
import { readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const pipelines = {
  plain: {},
  optimized: { optimizer: { enabled: true } },
  viaIR: { optimizer: { enabled: true }, viaIR: true },
};
const builds = {};
for (const [name, settings] of Object.entries(pipelines)) {
  const output = JSON.parse(solc.compile(JSON.stringify({
    language: "Solidity",
    sources: { "Cases.sol": { content: readFileSync("Cases.sol", "utf8") } },
    settings: { ...settings, outputSelection: { "*": { Cases: ["evm.bytecode.object", "evm.methodIdentifiers"] } } },
  })));
  const errors = (output.errors ?? []).filter((e) => e.severity === "error");
  if (errors.length > 0) throw new Error(errors.map((e) => e.formattedMessage).join("\n"));
  const { bytecode, methodIdentifiers } = output.contracts["Cases.sol"].Cases.evm;
  builds[name] = { init: bytecode.object, cases: Object.keys(methodIdentifiers).filter((f) => f.startsWith("case")) };
}
writeFileSync("cases.json", JSON.stringify(builds, null, 1) + "\n");
