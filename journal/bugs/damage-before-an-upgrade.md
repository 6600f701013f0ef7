# Damage from before an upgrade was in no list

**Found by** a tester, which is a model, on real processes. While a last holder was stopped for its upgrade, one file went, one was cut, and two bundles got a bad bit. `retire --abandon` listed nothing, and 12 of 48 blocks were on no peer.

**Cause.** A folder's first manifest took only the bundles that were sound, or that an index listed.

**Fix.** It also takes each bundle of an earlier release's file that has a sound head and a bad body. That holds back a drop like any other that is missing.

**Test.** `TestABundleThatWasDamagedBeforeAnUpgradeIsInDoubt`. **Cost.** None.

**What is left.** A file that was removed or cut before the upgrade is still not missed. Folders of versions 2 and 3 have no list of their bundles, and an index that has outlived its data is not read.
