import { ponder } from "ponder:registry";
import { balance } from "ponder:schema";

// Notes what each recipient holds after the transfer's block.
ponder.on("Token:Transfer", async ({ event, context }) => {
  const { abi, address } = context.contracts.Token;
  const amount = await context.client.readContract({ abi, address, functionName: "balanceOf", args: [event.args.to] });
  await context.db.insert(balance).values({ block: event.block.number, amount });
});
