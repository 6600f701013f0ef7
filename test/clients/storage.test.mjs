// Names for storage, from what each of solc's modes and each tool's artifact has.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { ethers } from "ethers";
import solc from "solc";
import { devnet, openPage, publish, scratch, screens, startGateway, tracewell } from "./harness.mjs";

const testdata = join(import.meta.dirname, "../../internal/api/view/testdata");

function compile(settings) {
  const { contracts, errors } = JSON.parse(solc.compile(JSON.stringify({
    language: "Solidity",
    sources: { "Store.sol": { content: readFileSync(join(testdata, "Store.sol"), "utf8") } },
    settings: { ...settings, outputSelection: { "*": { "*": ["abi", "storageLayout", "evm.bytecode.object", "evm.deployedBytecode.object"] } } },
  })));
  return contracts?.["Store.sol"].Store ?? assert.fail(JSON.stringify(errors));
}

const optimizer = { enabled: true };
const builds = Object.entries({ plain: {}, optimized: { optimizer }, viaIR: { optimizer, viaIR: true } }).map(([name, settings]) => ({ name, ...compile(settings) }));
if (process.env.UPDATE) writeFileSync(join(testdata, "store.json"), `${JSON.stringify(compile({ optimizer }))}\n`);

const expected = ["paused", "].skew", "].fills[4]", "queue[1].amount", "grid[1][2]", String.raw`prices["a\x1b[2J"]`, "story[32:64]", "rows[0][0]", "orders[0].amount",
  "tree.children[-3].children[2].weight"];

before(async () => {
  const provider = new ethers.JsonRpcProvider(devnet.archive_rpc);
  const signer = await provider.getSigner(4);
  for (const build of builds) {
    const store = await new ethers.ContractFactory(build.abi, build.evm.bytecode.object, signer).deploy();
    build.created = store.deploymentTransaction().hash;
    build.filled = (await store.fill({ gasLimit: 2_000_000 })).hash;
  }
  provider.destroy();
  await publish(...builds.flatMap((build) => [build.created, build.filled]));
});

function saved(artifact) {
  writeFileSync(join(scratch, "artifact.json"), JSON.stringify(artifact));
  return join(scratch, "artifact.json");
}

for (const build of builds) {
  const { abi, storageLayout, evm } = build, code = evm.deployedBytecode.object;
  const artifacts = {
    "solc --standard-json": { contracts: { "Store.sol": { Store: { abi, storageLayout, evm } } } },
    "solc --combined-json": { contracts: { "Store.sol:Store": { "bin-runtime": code, "storage-layout": storageLayout } } },
    Foundry: { abi, deployedBytecode: { object: `0x${code}` }, storageLayout },
    "hardhat-deploy": { abi, deployedBytecode: `0x${code}`, storageLayout },
    "no code": { abi, storageLayout },
  };
  test(`each kind of artifact names the storage of a ${build.name} build`, () => {
    for (const [tool, artifact] of Object.entries(artifacts)) {
      const { stdout, stderr } = tracewell("trace", "--abi", saved(artifact), build.filled);
      for (const name of expected) assert(stdout.includes(`${name}: `), `${tool}: no ${name} in ${stdout}${stderr}`);
    }
    assert.match(tracewell("trace", "--abi", saved(artifacts.Foundry), build.created).stdout, /version: 0 → 1/);
  });
}

test("the page names storage, and says that this is not proved", async (t) => {
  const gateway = await startGateway("--abi", saved(builds[0]));
  t.after(gateway.stop);
  const page = await openPage(t, `${gateway.url}/#${builds[0].filled}`, { viewport: screens.phone });
  await page.getByText("Verified in this browser").waitFor();
  const text = await page.locator(".changes").innerText();
  for (const name of [...expected, "false → true", "by Store's layout", "not proved", "slot 0x1234"]) assert(text.includes(name), `no ${name} in ${text}`);
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
});
