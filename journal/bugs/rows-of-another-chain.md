# Rows of another signed chain hid entries, and got honest holders banned

**Found by** the project's own records, as [a known gap](../index-format.md). The ban showed when its test was written.

**How it showed.** Only in a simulation, with two chains under one ID and the same attesters. A holder that gave the other chain's rows had a real transaction called absent, and an honest holder's hint called false.
No command or method lists through the index yet, so only the ban could reach a user.

**Cause.** A seal names its table's last block. Peers check that against the history, and clients did not.

**Fix.** A client proves that block's header for each row that decides a list or a ban. A row of another chain blames its sender, and one whose header cannot be had counts as lost.
A row that only steers a read of state needs no such proof, since the state root checks the result.

**Test.** `TestRowsOfAnotherSignedChainHideNothingAndAccuseNobody`.

**Cost.** One more round trip for a list, and the head of a block for each table: about 8 KB each, for up to 127 tables. A question for a bare header would be a tenth of that, and is worth adding with the first method that lists.
A disputed hint costs one head.
