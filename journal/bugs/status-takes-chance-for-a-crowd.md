# `status` took chance for a crowd that repair did not see

**Found by** the outside check, in `routers` and `largest`, each after many peers had left.

**Cause.** Both use one rule, on different tables. `status` goes by the peers that answer, and holders keep the dead for minutes. `status` allowed for an eighth more. With more dead than that, a region that had lost nobody
was dense to it alone, and 14 copies counted as a few.

**Fix.** No allowance covers every table, so for a faint crowd `status` takes the holders' judgement, which shows in where the copies are. Holders that see a crowd put eight beyond it. Those that do not
give the shard to everyone in the core, and `status` then counts hosts as they do. A crowd that chance makes under once in a million counts as one host, as before.

**Cost.** A real but faint crowd counts in full while it has under eight copies beyond it and every sound peer with room in the core holds the shard.

**Test.** `TestDeathsElsewhereMakeNoSybilClusterOfAShardsHolders`, in `internal/replica/census`.
