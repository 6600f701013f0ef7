# Among few hosts with many peers each, a surviving copy was not found

Found by a tester (a model). With 198 full peers on 11 hosts, a third of the last holder's blocks were refused.

**Cause.** A holder left pointers only behind 12 hosts, and a client counted hosts among only the 128 nearest peers. A holder behind more peers and fewer hosts fell between them.

**Fix.** A holder behind 96 peers leaves pointers too. It costs more announcements in such networks. Widening the search would have let a few hosts make it as long as they liked.

**Test.** `TestAHolderAmongFewHostsIsInTheSearchOrLeavesPointers`.
