# `--abi` refused a compiler's whole output for one library function

Found by a tester (a model). For a library, solc names an enum or a contract as the type. Another tester saw by reading that Vyper's `fixed168x10` failed too.

**Cause.** The decoder knew neither, and a file loads whole or not at all.

**Fix.** Both are decoded. A declared name without an `internalType` is shown as a whole word. A slip such as `uint7` is still an error. It costs nothing.

**Test.** `TestEveryTypeThatCompilersWriteIsRead`.
