// Before London a fork changes no header, and geth's eth_config names none. Only how the node runs code shows it.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import test from "node:test";
import { drivenGeth } from "./driven.mjs";
import { dir, start } from "./harness.mjs";

const forks = [[], ["homestead"], ["eip150"], ["eip155", "eip158"], ["byzantium"], ["constantinople", "petersburg"], ["istanbul"], ["berlin"]];

test("a genesis file that lacks a fork from before London is noticed, and the node's own is not taken for one", async () => {
  for (const stage of forks.keys()) {
    const config = { chainId: 1337, terminalTotalDifficulty: 1e9, ethash: {}, ...Object.fromEntries(forks.slice(0, stage + 1).flat().map((fork) => [fork + "Block", 0])) };
    writeFileSync(join(dir, `${stage}.json`), JSON.stringify({ config, difficulty: "0x20000", gasLimit: "0x3938700", alloc: {} }));
    const geth = drivenGeth("geth" + stage, 8550);
    await geth.restart(`init ${stage}.json`);
    // A devnet begins by asking what an attester asks.
    for (const [file, want] of [[stage, /no final block after block 0/], [stage - 1, /other forks than the genesis file/]].filter(([file]) => file >= 0)) {
      const devnet = start(`devnet-${stage}-${file}`, ["tracewell", "devnet", "--genesis", `${file}.json`, "--node", geth.url, "--depth", "0"]);
      await devnet.ended;
      assert.match(devnet.output(), want);
    }
    await geth.stop();
  }
});
