# Settings that a chain gains later

**The problem.** [A network could not enter Prague](bugs/a-network-could-not-enter-prague.md), because `depositContractAddress` counts in each leaf's fork hash from block 0. Signed leaves cannot change, and three kinds of network exist:
with the address from the start, without it before Prague, and without it in Prague blocks that are signed already.

| option | result |
| --- | --- |
| count the address from Prague on | the plain cure, and my first plan. It changes the leaves of the first kind, and does not help the third, whose Prague blocks were signed with a zero address |
| readers accept a hash with or without the setting | a block would have two valid leaves. A follower could split the attesters, and one that had lost its folder would have to search for the leaves that lead to the pin |
| a new field in the root file, with each setting's history | it covers every case, at the price of a new format that every peer and client must learn before the fork |
| **the root file keeps the first value, where no replay depends on it** | no format or hash changes, and a peer of `a598475b` reads the new root file. All three kinds go on |

The last works because of what each field does in go-ethereum 1.17.12, which I read use by use.

| field | use |
| --- | --- |
| `depositContractAddress` | the header's requests hash. A replay dropped the requests already, and now does not parse them. Attesters compare each block's hash with their own node's |
| `terminalTotalDifficulty`, `ethash` | mining, and block 0's difficulty, which its hash covers. Execution goes by a header's difficulty |
| `daoForkSupport` | nothing without `daoForkBlock` |
| `petersburgBlock`, `eip170Block` | absence means Constantinople's block, and EIP-158's. The first spelling is kept only while it means the same |

geth wants `petersburgBlock` written out once Istanbul is. So a root file may now lack it, which only programs from this change on accept.

An attester takes those values from the root file, and all else from its own genesis file. So a false root file can stop it, as before, and cannot make it sign other rules.

## What remains

These still need a new network: the DAO fork scheduled after the start, a new Constantinople or EIP-158 whose companion begins at another block, and moving a `petersburgBlock` or `eip170Block` that the first file had.
All are on chains from before Istanbul, which geth 1.17 cannot extend. The third option is the one to build if such a chain appears. `TestAnyForkBeforeIstanbulMayComeLater` is expected to fail.
