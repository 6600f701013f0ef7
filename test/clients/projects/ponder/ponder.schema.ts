import { onchainTable } from "ponder";

export const balance = onchainTable("balance", (t) => ({ block: t.bigint().primaryKey(), amount: t.bigint().notNull() }));
