# After an Ethereum fork, a gateway's subscriptions were silent for good

**Found by** a tester (a model), who followed the manual's steps for a fork. Those left the gateway with its earlier root file.

**Cause.** A subscription gave up only at `too_large`, and tried every other refusal again for ever. Its poll dropped all errors, `conflicting_checkpoints` too.

**Fix.** It ends at every refusal that no later try would mend, and names the reason and the block.

**Cost.** None.

**Test.** `TestASubscriptionEndsAtAForkAndSaysSo`.
