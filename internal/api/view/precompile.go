package view

import "github.com/larchain/tracewell/internal/larchain"

// precompiles names those of Ethereum's Osaka rules, by their addresses' last two bytes. Larchain has none.
var precompiles = map[[2]byte]string{
	{0, 1}: "ecrecover", {0, 2}: "sha256", {0, 3}: "ripemd160", {0, 4}: "identity", {0, 5}: "modexp",
	{0, 6}: "ecAdd", {0, 7}: "ecMul", {0, 8}: "ecPairing", {0, 9}: "blake2f", {0, 10}: "pointEvaluation",
	{0, 11}: "bls12G1Add", {0, 12}: "bls12G1MSM", {0, 13}: "bls12G2Add", {0, 14}: "bls12G2MSM",
	{0, 15}: "bls12Pairing", {0, 16}: "bls12MapG1", {0, 17}: "bls12MapG2", {1, 0}: "p256Verify",
}

// precompileAt returns the name of the precompile that Ethereum has at an address, or nothing.
func precompileAt(a larchain.Address) string {
	if [18]byte(a[:18]) != [18]byte{} {
		return ""
	}
	return precompiles[[2]byte(a[18:])]
}

// firstToPrecompile returns the first call, from c down, that is to a precompile's address, or nil.
func (c *Call) firstToPrecompile() *Call {
	if c.MissingPrecompile != "" {
		return c
	}
	for _, e := range c.Entries {
		if e.Call == nil {
			continue
		}
		if found := e.Call.firstToPrecompile(); found != nil {
			return found
		}
	}
	return nil
}
