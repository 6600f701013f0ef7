// A geth whose blocks, and their finality, a test decides.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { concat, encodeRlp, getBytes, keccak256, toBeArray, ZeroHash } from "ethers";
import { bash, dir, hex, rpc, start, until } from "./harness.mjs";

export const offline = "geth --nat none --nodiscover --maxpeers 0";

const secret = Buffer.alloc(32, 7);

/** Gives a geth with its own folder, which is not running yet. */
export function drivenGeth(name, port) {
  const url = `http://127.0.0.1:${port}`, command = `${offline} --datadir ${name} --state.scheme hash --cache 64`;
  let running;
  writeFileSync(join(dir, "jwt.hex"), secret.toString("hex"));
  writeFileSync(join(dir, "geth.toml"), "[Node.HTTPTimeouts]\nWriteTimeout = 600_000_000_000\n"); // to be set back can take longer than its 30 s
  const geth = {
    url,
    ask: (...call) => rpc(url, ...call),
    block: (tag) => geth.ask("eth_getBlockByNumber", typeof tag === "number" ? hex(tag) : tag, false),
    stop: async () => running?.stop(),
    /** Stops it, runs some of its commands, and starts it. */
    async restart(...commands) {
      await geth.stop();
      for (const words of commands) await bash(name, `${command} ${words}`);
      running = start(name, `${command} --config geth.toml --gcmode archive --syncmode full --ipcdisable --port 0 --authrpc.port ${port + 1} --authrpc.jwtsecret jwt.hex \
        --miner.gaslimit 60000000 --http --http.port ${port} --http.api eth,debug,testing`.split(/\s+/));
      await until(`${name} answers`, () => (assert(running.running(), running.output()), geth.ask("eth_chainId").catch(() => {})));
    },
    /** Makes a block that is 12 s after the last, and gives its hash. The same arguments give every geth the same block. */
    async mine(config, transactions) {
      const parent = await geth.block("latest"), number = Number(parent.number) + 1, time = Number(parent.timestamp) + 12;
      const from = (fork, fields) => config[fork + "Time"] <= time && fields;
      return geth.ask("testing_commitBlockV1", {
        timestamp: hex(time), prevRandao: parent.hash, suggestedFeeRecipient: "0x" + "cb".repeat(20),
        ...from("shanghai", { withdrawals: [{ index: hex(number), validatorIndex: "0x1", address: "0x" + "dd".repeat(20), amount: "0x10" }] }),
        ...from("cancun", { parentBeaconBlockRoot: parent.stateRoot }),
        ...from("amsterdam", { slotNumber: hex(number), targetGasLimit: parent.gasLimit }),
      }, transactions, null);
    },
    /** Calls a block finalized, as a consensus client does. */
    async finalize(number) {
      const [head, final] = [(await geth.block("latest")).hash, (await geth.block(number)).hash];
      const claims = [{ alg: "HS256", typ: "JWT" }, { iat: Math.floor(Date.now() / 1000) }].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
      const response = await fetch(`http://127.0.0.1:${port + 1}`, {
        method: "POST",
        headers: { "Content-Type": "application/json", Connection: "close", Authorization: `Bearer ${claims}.${createHmac("sha256", secret).update(claims).digest("base64url")}` },
        body: JSON.stringify({ jsonrpc: "2.0", id: 1, method: "engine_forkchoiceUpdatedV3", params: [{ headBlockHash: head, safeBlockHash: final, finalizedBlockHash: final }, null] }),
      });
      assert.equal((await response.json()).result?.payloadStatus.status, "VALID");
    },
    /**
     * Drops the blocks before the finalized one, on a chain from before Shanghai.
     * geth does that only 90,000 blocks later. So it is given that many empty ones, which never become final, and is then set back.
     */
    async prune() {
      const [head, final] = [await geth.block("latest"), await geth.block("finalized")], empty = keccak256("0x80"), filler = [];
      for (let n = Number(head.number) + 1, parent = head.hash, fee = BigInt(head.baseFeePerGas); filler.length < 90_000; n++) {
        assert.equal(head.gasUsed, "0x0");
        fee -= fee / 8n;
        const header = encodeRlp([parent, head.sha3Uncles, head.miner, head.stateRoot, empty, empty, head.logsBloom,
          ...[0, n, head.gasLimit, 0, Number(head.timestamp) + n].map((value) => toBeArray(value)), "0x", ZeroHash, head.nonce, toBeArray(fee)]);
        parent = keccak256(header);
        filler.push(getBytes(concat(["0xf9", toBeArray(header.length / 2 + 1), header, "0xc0c0"])));
      }
      writeFileSync(join(dir, "filler.rlp"), Buffer.concat(filler));
      await geth.restart("import --nocompaction --gcmode archive filler.rlp");
      await until("the old blocks are in the freezer", async () => (await geth.ask("debug_dbAncients")) > Number(final.number));
      await geth.restart(`prune-history --history.chain ${Number(final.number)}:${final.hash}`);
      await geth.ask("debug_setHead", head.number);
    },
  };
  return geth;
}
