"""The soak on an Ethereum chain: geth is the archive, and a follower takes the node's place. It has no index, no state and no JavaScript."""
import json, os, subprocess

import clients, faults, network
from clients import Request
from network import ARCHIVE, HERE, PROGRAM, Process, archive, wait

GETH = [os.environ.get("GETH"), "--nat", "none", "--nodiscover", "--maxpeers", "0"]
TRAFFIC = os.path.join(HERE, "../../ethereum/traffic.mjs")
OWNER = "f39fd6e51aad88f6f4ce6ab8827279cfffb92266"  # the account that traffic.mjs pays from

faults.BY_ROLE["node"] = 40, faults.COMMON + ["wipe"]  # A follower needs no backup.


class Network(network.Network):
    depth, backfill, size, indexed = 4, 200, 20, False

    def start_chain(self):
        assert [link["ifname"] for link in json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"])) if link] == ["lo"], "geth may run only where there is nothing but loopback"
        genesis = json.loads(subprocess.run(GETH + ["--dev", "dumpgenesis"], check=True, capture_output=True, env=self.env).stdout)
        genesis["config"] = {k: v for k, v in genesis["config"].items() if k not in ("amsterdamTime", "bogotaTime")}
        genesis["gasLimit"], genesis["alloc"][OWNER] = hex(60_000_000), {"balance": hex(2 ** 112)}
        with open(self.path("genesis.json"), "w") as file:
            json.dump(genesis, file)
        geth = Process(self, "geth", 0, lambda p: GETH + ["--datadir", p.dir, "--dev", "--dev.gaslimit", 60_000_000, "--gcmode", "archive", "--state.scheme", "hash", "--ipcdisable",
                                                         "--http", "--http.port", ARCHIVE.split(":")[1], "--http.api", "eth,debug,dev"])
        subprocess.run(GETH + ["--datadir", geth.dir, "init", "--state.scheme", "hash", self.path("genesis.json")], check=True, capture_output=True, env=self.env)
        geth.start()
        wait(lambda: archive("eth_chainId"), 60, "geth")
        Process(self, "traffic", 0, lambda p: ["node", TRAFFIC, "http://" + ARCHIVE, 10 ** 6, 20, 700]).start()
        wait(lambda: int(archive("eth_blockNumber"), 16) > self.backfill + self.depth, 300, "the chain")
        chain = ["--genesis", self.path("genesis.json"), "--node", "http://" + ARCHIVE, "--depth", self.depth]
        self.start_signing(chain, lambda p: [PROGRAM + "-follow", "--data", p.dir, *chain])

    def add_packages(self):
        pass

    def reorg(self, depth):
        pass

    def catch_up_flags(self):
        return []


class Clients(clients.Clients):
    def draw_read(self, r, n):
        block = self.blocks[n]
        choices = [("eth_getBlockByNumber", [hex(n), True]), ("eth_getBlockByHash", [block["hash"], False]), ("eth_getBlockReceipts", [hex(n)])]
        return Request(n, *r.choice(choices + [("eth_getTransactionReceipt", [tx]) for tx in block["txs"][-3:]]))

    def draw_call(self, r, n):
        return self.draw_trace(r, n)

    def draw_search(self, r):
        last = r.randint(1, len(self.blocks))
        return Request(last, "eth_getLogs", [{"address": self.any(r, "logs", last)[0], "fromBlock": hex(max(1, last - r.randrange(20))), "toBlock": hex(last)}])
