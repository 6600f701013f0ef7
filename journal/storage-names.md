# Names for storage

**Problem.** Net changes showed `0x3638f0…2b25: 0x0 → 0x6`. solc's layout has the names, but a mapping's key is hashed into the slot, and nothing says which contract a layout is of.

## From a slot to its keys

| option | verdict |
| --- | --- |
| try the transaction's addresses and arguments as keys | not built: the tries multiply with each level, and a computed key is never found |
| run the transaction again, and keep the input of each `KECCAK256` (chosen) | exact for every key that the code hashes. An element or a member lies a little above its hash, so the hashes are sorted |

I had expected the run to show every hash. With the optimizer on, solc hashes constant keys and arrays' slots itself: `tree.children[-1]` was named in a plain build, and in neither optimized one.
So each touched slot is hashed too, which finds arrays since their length is read, and so are the keys 0 to 15 of each mapping that is a state variable. Other constant keys stay unnamed.

Explaining a transaction that changes 26 variables took 416 µs with a layout, and 52 µs without. With no layout loaded there is no second run.

## From a contract to its layout

A wrong name misleads more than a number does. Two tokens with the same functions can have other layouts, so an artifact that has deployed code is never matched by its functions.
One without code is, if the sets are equal; that can still be wrong, and each line names the layout that it used. A label chooses a layout for code that was compiled another way.

Not done: Vyper's layouts, ERC-7201 namespaces, and names in the Go package.
