# `--hashes` rejected saved responses, and `--abi` misread a folder

**Found by** a tester (a model).

| input | it gave | cause | now |
| --- | --- | --- | --- |
| a saved answer of `eth_getLogs`, `tracewell_getHistory` or an explorer, or Foundry's broadcast file | an error that asked for a member which each entry had | the outermost object was taken for an entry | `result` and `transactions` are opened. A block gives its transactions, and not its own hash |
| a folder of ABIs with a link to a folder | that was skipped in silence | the walk followed only the outermost link | links are followed, and no folder is read twice |
| `._Token.json`, from a macOS archive | the whole folder was rejected | it is binary | such files are skipped |

**Tests.** `TestListsAsPeopleSaveThem`, `TestBadListsNameTheLine`, `TestAFolderIsReadThroughLinksAndPastMacOSFiles`.
