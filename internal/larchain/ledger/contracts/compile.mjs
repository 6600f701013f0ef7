// Compiles the ledger's contracts into compiled.json, which the ledger embeds,
// and abi.json, which `tracewell trace --abi` can decode their calls with.
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const read = (path) => readFileSync(path.startsWith("@") ? `node_modules/${path}` : path, "utf8");
const files = readdirSync(".").filter((name) => name.endsWith(".sol")).sort();
const input = {
  language: "Solidity",
  sources: Object.fromEntries(files.map((name) => [name, { content: read(name) }])),
  settings: {
    evmVersion: "cancun",
    optimizer: { enabled: true, runs: 1_000_000 },
    // With no hash of the source in the code, a new comment does not change the chain.
    metadata: { bytecodeHash: "none" },
    outputSelection: { "*": { "": ["ast"], "*": ["abi", "storageLayout", "evm.bytecode.object", "evm.deployedBytecode"] } },
  },
};
const output = JSON.parse(solc.compile(JSON.stringify(input), { import: (path) => ({ contents: read(path) }) }));
const errors = (output.errors ?? []).filter((e) => e.severity === "error" || /code size/.test(e.message));
if (errors.length > 0) throw new Error(errors.map((e) => e.formattedMessage).join("\n"));

const variables = new Map(
  Object.values(output.sources)
    .flatMap((source) => source.ast.nodes.flatMap((node) => node.nodes ?? []))
    .map((node) => [String(node.id), node.name]),
);
const compiled = {};
const abi = new Map();
for (const [name, { evm, storageLayout, abi: entries }] of files.flatMap((f) => Object.entries(output.contracts[f]))) {
  if (evm.bytecode.object === "") continue;
  const places = Object.entries(evm.deployedBytecode.immutableReferences);
  compiled[name] = {
    init: evm.bytecode.object,
    size: evm.deployedBytecode.object.length / 2,
    start: evm.bytecode.object.indexOf(evm.deployedBytecode.object) / 2,
    slots: Object.fromEntries(storageLayout.storage.map((v) => [v.label, Number(v.slot)])),
    immutables: Object.fromEntries(places.map(([id, at]) => [variables.get(id), at.map((p) => p.start)])),
  };
  for (const entry of entries.filter((e) => e.name)) {
    const inputs = entry.inputs.map((i) => [i.type, i.indexed]);
    const key = JSON.stringify([entry.type, entry.name, inputs]);
    if (!abi.has(key)) abi.set(key, JSON.stringify(entry, (k, v) => (k === "internalType" ? undefined : v)));
  }
  console.log(`${name}: ${compiled[name].size} bytes`);
}
const lines = Object.entries(compiled).map(([name, c]) => `"${name}": ${JSON.stringify(c)}`);
writeFileSync("compiled.json", `{\n${lines.join(",\n")}\n}\n`);
writeFileSync("abi.json", `[\n${[...abi.values()].join(",\n")}\n]\n`);
