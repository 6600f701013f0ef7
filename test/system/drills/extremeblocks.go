package drills

import (
	"fmt"
	"slices"
	"strings"
)

// The limits of docs/protocol/larchain.md.
const (
	maxTransactions, fullTransactions = 4000, 10 // a block has the gas for ten that use all of theirs
	longestInput, longestCode         = 128 << 10, 24_576
	maxWeight, keyWeight              = 14 << 20, 1536
	maxKeys, maxLongCodes             = maxWeight / keyWeight, maxWeight / (longestCode + keyWeight)
)

// An extreme is a legal block with as much of one thing as fits.
type extreme struct {
	name string
	most int
	// block gives the transactions for an amount of that thing.
	block func(amount int) []transaction
}

// extremes deploys what the extreme blocks need, and returns them.
func extremes(m *miner) []extreme {
	long, short := m.deploy(m.inert(maxLongCodes, longestCode)...), m.deploy(m.inert(maxKeys, 8)...)
	// full has all of a block's gas spent by one contract.
	full := func(name, code string) extreme {
		call := m.call(m.deploy(code)[0], "")
		return extreme{name, fullTransactions, func(n int) []transaction { return slices.Repeat([]transaction{call}, n) }}
	}
	callers := func(contracts []string) (block []transaction) {
		for some := range slices.Chunk(contracts, 1000) {
			block = append(block, m.create(callEach(some)))
		}
		return block
	}
	greedy := m.deploy(spend("5f5fa0"), spend("5a5f55"), spend("5a805d"), spend("5a5f5d"), lateMemory, nestedMemory)
	return []extreme{
		{"transactions", maxTransactions, func(n int) []transaction {
			return times(n, func(int) transaction { return m.call(m.random(20), "") })
		}},
		// The node takes no more in one request.
		{"input", 19, func(n int) []transaction {
			return times(n, func(int) transaction { return m.call(m.random(20), m.random(longestInput)) })
		}},
		{"code", maxLongCodes, func(n int) []transaction { return callers(long[:n]) }},
		{"contracts", maxKeys, func(n int) []transaction { return callers(short[:n]) }},
		{"new code", 56, func(n int) []transaction {
			return times(n, func(int) transaction { return m.deployment(m.inert(1, longestCode)[0]) })
		}},
		{"slots read", maxKeys / 10, func(n int) []transaction { return slices.Repeat([]transaction{m.create(countDown(n, "805450"))}, 10) }},
		{"slots written", maxKeys / 10, func(n int) []transaction { return slices.Repeat([]transaction{m.create(countDown(n, "808055"))}, 10) }},
		full("hashing", spend("6104005f2050")),
		full("logs", spend("5f5fa0")),
		full("log data", spend("6104005fa0")),
		full("calls", spend("5f5f5f5f5f5ffa50")),
		full("overwrites", spend("5a5f55")),
		full("transient keys", spend("5a805d")),
		full("transient overwrites", spend("5a5f5d")),
		full("output", "623b00005ff3"),
		full("depth", callSelf),
		full("memory in nested calls", nestedMemory),
		full("memory after nested calls", lateMemory),
		{"code and memory of each kind", maxLongCodes, func(n int) []transaction {
			return append(callers(long[:n]), times(len(greedy), func(i int) transaction { return m.call(greedy[i], "") })...)
		}},
	}
}

// lesser replaces the top two words by the smaller.
const lesser = "81811082821802905018"

// callSelf passes all of the gas on.
const callSelf = "5f5f5f5f305afa"

// nestedMemory fills its stack and some memory, and then calls itself. The price of memory is quadratic in each call, so that buys far more than
// one call can. The best share is about 93 bytes times the root of the gas, for which gas/100 + min(gas/12, 130,000) stands here.
var nestedMemory = "600c5a04" + "6201fbd0" + lesser + "60645a0401" + "365f37" + strings.Repeat("30", 1000) + callSelf

// lateMemory calls itself, and then fills gas/16 bytes of memory, up to 100,000.
const lateMemory = callSelf + "60105a04" + "620186a0" + lesser + "365f37"

// spend repeats some code until the gas is nearly gone.
func spend(code string) string { return "5b" + strings.Repeat(code, 8) + "5a620186a0105f57" }

// countDown runs some code with each number from n to 1 on the stack.
func countDown(n int, code string) string {
	return fmt.Sprintf("61%04x5b%s6001900380600357", n, code)
}
