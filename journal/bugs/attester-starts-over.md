# One failed request threw away up to 512 blocks that an attester had checked

**Found by** a tester, which is a model, with a proxy that failed 1 request in 50.

**How it showed.** Two attesters that were 1,100 blocks behind had not moved after two minutes, so nothing became final.

**Cause.** A whole epoch was one job, and a failure kept nothing.

**Fix.** The blocks before a failed request are saved. After a wrong block nothing is, as before.

**Test.** `TestAFailedRequestKeepsTheBlocksBeforeIt`. **Cost.** None.
