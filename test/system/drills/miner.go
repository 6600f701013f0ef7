package drills

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/larchain/tracewell/test/system/drive"
)

// A transaction is an argument of larchain_sendBlock. Without a recipient, its data runs as creation code.
type transaction struct {
	From string `json:"from"`
	To   string `json:"to,omitempty"`
	Data string `json:"data"`
}

// A miner has the archive make blocks. Code and addresses are in hex, without 0x. After an error it does nothing.
type miner struct {
	ctx    context.Context
	sender string
	noise  *rand.ChaCha8
	err    error
}

func (n *network) newMiner(ctx context.Context) *miner {
	m := &miner{ctx: ctx, noise: rand.NewChaCha8([32]byte{byte(n.Seed)})}
	var accounts []string
	if m.do(&accounts, "eth_accounts"); m.err == nil {
		m.sender = accounts[0]
	}
	return m
}

func (m *miner) do(result any, method string, params ...any) {
	if m.err == nil {
		m.err = archive.Do(m.ctx, drive.NewCall(method, params...), result)
	}
}

func (m *miner) tip() (number uint64) {
	var text string
	if m.do(&text, "eth_blockNumber"); m.err == nil {
		_, m.err = fmt.Sscan(text, &number)
	}
	return number
}

// finalise makes all blocks so far final, and returns the last one's number.
func (m *miner) finalise() (uint64, error) {
	last := m.tip()
	m.do(new(any), "larchain_mine", 128)
	return last, m.err
}

// random returns bytes that do not compress.
func (m *miner) random(size int) string {
	b := make([]byte, size)
	_, _ = m.noise.Read(b) // It never fails.
	return fmt.Sprintf("%x", b)
}

func (m *miner) create(code string) transaction { return transaction{m.sender, "", "0x" + code} }

func (m *miner) call(to, input string) transaction {
	return transaction{m.sender, "0x" + to, "0x" + input}
}

// deployment returns the transaction that deploys some code.
func (m *miner) deployment(code string) transaction {
	return m.create(fmt.Sprintf("61%04x80600a5f395ff3%s", len(code)/2, code))
}

// deploy mines contracts, and returns their addresses.
func (m *miner) deploy(codes ...string) (addresses []string) {
	const blockBytes, blockContracts = 600 << 10, 1000
	for some := range slices.Chunk(codes, min(2*blockBytes/len(codes[0]), blockContracts)) {
		var hashes []string
		m.do(&hashes, "larchain_sendBlock", times(len(some), func(i int) transaction { return m.deployment(some[i]) }))
		var receipts []struct{ ContractAddress string }
		if m.do(&receipts, "eth_getBlockReceipts", drive.Hex(m.tip())); m.err != nil {
			return make([]string, len(codes))
		}
		for _, r := range receipts[len(receipts)-len(some):] {
			addresses = append(addresses, strings.TrimPrefix(r.ContractAddress, "0x"))
		}
	}
	return addresses
}

// inert returns contracts that stop at once, and do not compress.
func (m *miner) inert(count, size int) []string {
	return times(count, func(int) string { return "00" + m.random(size-1) })
}

// fill mines the block of the greatest size, up to most, that fits beside the ledger's own transactions.
func (m *miner) fill(most int, block func(size int) []transaction) (mined []transaction) {
	for size := most; m.err == nil; size -= max(most/50, 1) {
		mined = block(size)
		if m.do(new(any), "larchain_sendBlock", mined); m.err == nil || size <= most/2 {
			break
		}
		m.err = nil
	}
	return mined
}

// callEach returns code that calls some contracts.
func callEach(addresses []string) string {
	return strings.Join(times(len(addresses), func(i int) string { return "5f5f5f5f73" + addresses[i] + "5afa50" }), "")
}

func times[T any](count int, one func(i int) T) []T {
	all := make([]T, count)
	for i := range all {
		all[i] = one(i)
	}
	return all
}
