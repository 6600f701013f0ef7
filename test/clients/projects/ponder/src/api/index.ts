import { Hono } from "hono";
import { db } from "ponder:api";
import { balance } from "ponder:schema";

export default new Hono().get("/balances", async (c) => c.json((await db.select().from(balance).orderBy(balance.block)).map((row) => Number(row.amount))));
