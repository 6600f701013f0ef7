#!/usr/bin/env python3
"""A Hardhat fork runs calls at the fork's block, and before it, under the made-up chain ID that the gateway tells it.
Needs CLIENTS (a folder whose node_modules has hardhat) and NODE22. CONTROL=1 calls only on the fork's own block."""
from lib import *
import glob
P = range(11, 17)
def body():
    node(*network([11]), blocks=5)
    me = rpc("eth_accounts")[0]
    # Returns CHAINID and PREVRANDAO.
    sent = rpc("eth_sendTransaction", {"from": me, "data": "0x6c" + "466000524460205260406000f3" + "600052600d6013f3"})
    receipt = rpc("eth_getTransactionReceipt", sent)
    block, ask = int(receipt["blockNumber"], 16) + 1, {"to": receipt["contractAddress"]}
    rpc("larchain_mine", 130)
    for i in P: peer(i)
    bridge(); ready(P, 20, must=False) or say(health(11), log("peer11")); settled(1, block); indexed(block)
    start("gateway", "gateway", "--root", "root.json", "--state", "gw")
    wait("the gateway", lambda: get("127.0.0.1:8545/health")[0] == 200)
    def words(port, at):
        r = call("eth_call", ask, at, port=port)
        return [int(r["result"][i:i + 64], 16) for i in (2, 66)] if "result" in r else r["error"]["message"][:150]
    want = words(8545, hex(block))
    told = int(json.load(opener.open(urllib.request.Request("http://127.0.0.1:8545", b'{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}',
        {"Content-Type": "application/json", "User-Agent": "edr 0"})))["result"], 16)
    os.symlink(os.environ["CLIENTS"] + "/node_modules", "node_modules")
    open("package.json", "w").write('{"name":"example","private":true,"type":"module"}')
    forking = {"url": "http://127.0.0.1:8545", "blockNumber": block}
    # The changelog's step: "move any setting for chain 4997458 to that ID".
    open("hardhat.config.js", "w").write("export default " + json.dumps({
        "chainDescriptors": {told: {"name": "Larchain", "hardforkHistory": {"cancun": {"blockNumber": 0}}}},
        "networks": {"node": {"type": "edr-simulated", "chainId": 4997458, "forking": forking}}}))
    start("hardhat", "node_modules/.bin/hardhat", "node", "--hostname", "127.0.0.1", "--port", 8600, program=os.environ.get("NODE22", "node"))
    wait("Hardhat", lambda: get("127.0.0.1:8600")[0] or procs["hardhat"].poll() is not None and sys.exit(print(log("hardhat", 20)) or 2))
    if CONTROL: rpc("hardhat_mine", port=8600)
    got = [words(8600, at) for at in ["latest"] + [hex(block - 1)] * (not CONTROL)]
    rpc("hardhat_mine", port=8600)
    say("gateway", want, "| Hardhat at the fork's block and before", got, "| on its own block", words(8600, "latest"), "| its eth_chainId", int(rpc("eth_chainId", port=8600), 16))
    for anvil in glob.glob("node_modules/@foundry-rs/anvil-*/bin/anvil"):
        start("anvil", "--port", 8601, "--fork-url", forking["url"], "--fork-block-number", block, program=anvil)
        wait("anvil", lambda: get("127.0.0.1:8601")[0])
        say("anvil", words(8601, "latest"), call("evm_mine", port=8601).get("error"), words(8601, "latest"))
    if any(isinstance(g, str) for g in [want, *got]): raise Setup(got)
    return any(g[0] != want[0] for g in got), "CHAINID is %d, and the fork gives %s" % (want[0], [g[0] for g in got])
main(body)
