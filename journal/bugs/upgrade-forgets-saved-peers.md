# An upgraded client forgot its saved peers

**Found by** a tester, which is a model, on real processes. A command and a gateway of the fourth release were upgraded, with the same root file and state folder. The root file's bootstrap peers had left, and both refused every block. The old program answered from a copy of the folder.

**Cause.** The fix for [a stolen notary's key](stolen-notary-key.md) left `notaries` out of a root file's text. State is saved under a hash of that text, so a root file with notaries got a new, empty subfolder.

**Fix.** State is saved under `Root.Identity`, which has the notaries. Files are still written without them. The other users of the text compare or store it, and name nothing by it.

My first version kept their spelling, and a new tester (a model) showed that the release had tidied it. So does `Identity` now.

**Test.** `TestPeersThatTheFourthReleaseSavedForARootFileWithNotariesAreRead`. The test before it moved files within today's layout, and so could not see a change of name.

**Cost.** None.

**Left.** A root file that is changed before the client's first upgraded run starts from its bootstrap peers, as in the fourth release.
