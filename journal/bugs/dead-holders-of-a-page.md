# State was refused for two minutes after a page's holders died

**Found by** a tester, which is a model, on real processes. Of 100 balances, 11 were refused that were answered once the dead had come back with empty disks.

**Cause.** A read replaces a lost page by its children, but a page counted as lost only once most of its holders had denied it. The dead deny nothing, so the question lasted until the deadline, or until they had left every table.

**Fix.** A search says when its likely holders are silent while later calls are answered. The read then waits on, and a detour beside it takes their items for lost.
To give the question up instead would fail a last holder with a long queue. A plain timer would add the detour's questions to an overload.

**Test.** `TestStateThatSurvivorsCanProveIsReadThoughAPagesHoldersAreDead`. On the simulated `wan`, such reads take 0.7 to 2.2 s.

**Cost.** A read that the survivors cannot prove asks as many questions as if the dead had denied.
