#!/usr/bin/env python3
"""ethers gives a refused eth_call the code of a revert. Needs CLIENTS. CONTROL=1 asks for a balance in its place."""
from lib import *

ASK = '''
import * as ethers from "ethers";
const provider = new ethers.JsonRpcProvider(input.url), to = ethers.ZeroAddress, blockTag = 1000000;
const error = await (input.control ? provider.getBalance(to, blockTag) : provider.call({ to, blockTag })).catch((e) => e);
console.log(JSON.stringify([error.code, (error.info ?? error).error?.data?.reason]));
process.exit(0);
'''


def run():
    modules("ethers")
    code, why = node(ASK, url=devnet()["rpc"], control=bool(CONTROL))
    verdict(2 if why != "too_recent" else int(code == "CALL_EXCEPTION"), f"ethers gives {code} for the refusal {why}")


main(run)
