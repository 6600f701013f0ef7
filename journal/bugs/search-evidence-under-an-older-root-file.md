# Evidence of a search is refused offline under an older root file

**Found by** a tester (a model). A transaction's evidence verified under the root file from before a new pin. That of a history or an absence was `unavailable`, though two pages promised "or an older one".

**Cause.** A search's file must show the reader's pin, or [another chain of the same attesters could prove a transaction absent](absent-on-another-chain.md). The writer knows only its own pin.

**Why the program stays as it is.** The reader holds the peaks of its first P blocks, and must see that the file's chain has the same ones. If P is odd, the last peak is the hash of block P − 1 alone.
Only that hash and its path can show that it lies under the file's checkpoint, and the writer does not know P.

| option | verdict |
| --- | --- |
| put in what any older pin needs | that is a hash for every block: 576 MB at 18 million, against a limit of 256 MiB, and of 16 from a gateway |
| take the attesters' word past the pin, as for a transaction | unsound. `TestProofsOfAnotherChainShowNoAbsence` has such a file, which denies a transaction that the reader's pin covers. A reader who accepts that has `--signed-only` |
| compare only the peaks that the file happens to show | unsound in the same way, for the blocks under the other peaks |
| have each root file list all earlier pins, and tie the file to each | a new format of root file, and a fetch for each pin that there has ever been. It still fails for any pin that somebody else has made |

**Fix.** The pages say that such a file is sure to verify offline only with the root file that it was made with. Online, the reader fetches one header. A gateway makes a file for any pin that it is told.

**Test.** `TestProofsThatDoNotShowThePinNeedALink` shows the refusal and the link.
