# A call dropped arguments, and gave another value

- **Found by:** a tester (a model), who compared `authorizationList`, `blobVersionedHashes` and `movePrecompileToAddress` with geth.
- **Cause:** fields that the program lacked were passed over, and so was a misspelt override.
- **Fix:** those are errors, as is a question that mixes a call with an account. Fees, `nonce`, `accessList` and `chainId` stay ignored, as they are in Larchain's transactions.
- **Test:** `TestAnArgumentThatWouldChangeACallIsNeverDropped`. **Cost:** overrides are parsed twice.
