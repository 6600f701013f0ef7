import { createConfig } from "ponder";
import { parseAbi } from "viem";

const abi = parseAbi(["event Transfer(address indexed from, address indexed to, uint256 amount)", "function balanceOf(address) view returns (uint256)"]);

export default createConfig({
  chains: { larchain: { id: Number(process.env.CHAIN_ID), rpc: process.env.RPC } },
  contracts: { Token: { chain: "larchain", abi, address: process.env.TOKEN, startBlock: 1 } },
});
