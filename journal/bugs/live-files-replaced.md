# Three commands replaced a live root file or history

**Found by** a tester, which is a model, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| With `--new-keys` left in the command line, another chain's folder or a changed list of attesters replaced the root file | the flag allowed any root file whose pin the chain extends, and chains of one seed begin alike | the folder notes the attesters of its own root file, and replaces only that. The flag is spent until a start without it |
| `larchain index --root-out` replaced the root file of another history of the same seed | it compared only the attesters | the chain must extend the pin, which stays. Nothing is written before that is known |
| `attester init --key` began an empty history over a damaged one | a file that could not be read counted as empty | it begins one only where neither the history nor the mark tells of a block |

**Tests.** `TestNewKeysLeftOnReplaceNoLiveRootFile`, `TestAnIndexReplacesNoOtherHistorysRootFile`, `TestAKeyThatIsBroughtBackEmptiesNoHistory`.

**Cost.** Two changes of attesters need a plain start between them. A longer index leaves an existing root file's pin where it is.
