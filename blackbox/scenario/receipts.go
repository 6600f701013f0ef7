package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchain/tracewell/blackbox/record"
)

// signers has, for an item's key as it is sent, the addresses that signed for it.
type signers map[string][]netip.Addr

// recordReceipts reads the bridge's receipts as docs/bridge.md describes them, and counts each block's signers.
func (s *source) recordReceipts(ctx context.Context, stored []uint64) error {
	var root struct {
		ChainID uint64 `json:"chain_id"`
	}
	if err := json.Unmarshal(s.board.read().Root, &root); err != nil {
		return err
	}
	signed := signers{}
	paths, _ := filepath.Glob(filepath.Join(s.data(), "receipts.*"))
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		signed.addFile(file, root.ChainID)
	}
	for _, number := range stored {
		block, err := s.archive.Block(ctx, number)
		if err != nil {
			return err
		}
		keys := [][]byte{binary.AppendUvarint([]byte{1}, number)}
		for _, hash := range append(block.Transactions, block.Hash) {
			key, err := hex.DecodeString("02" + strings.TrimPrefix(hash, "0x"))
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		least := record.Stored{Block: number, Signers: len(s.Addrs), Survivors: len(s.Addrs)}
		for _, key := range keys {
			survivors := 0
			for _, addr := range signed[string(key)] {
				if s.Plan.Peers[slices.Index(s.Addrs, addr)].Survives() {
					survivors++
				}
			}
			least.Signers, least.Survivors = min(least.Signers, len(signed[string(key)])), min(least.Survivors, survivors)
		}
		s.log.Add(record.Event{Stored: &least})
	}
	return nil
}

// addFile takes the receipts of a file whose end may be torn.
func (s signers) addFile(file []byte, chain uint64) {
	for rest := file[min(1, len(file)):]; ; {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return
		}
		s.add(rest[n:][:size], chain)
		rest = rest[n:][size:]
	}
}

// add takes a receipt from an IPv4 address, if its signature holds.
func (s signers) add(receipt []byte, chain uint64) {
	const addrAt, keyAt, signatureAt, countAt = 9, 16, 48, 112
	if len(receipt) <= countAt {
		return
	}
	_, n := binary.Uvarint(receipt[countAt:])
	keys := receipt[countAt+max(n, 0):]
	text := fmt.Appendf(nil, "tracewell receipt 1\n%d\n%x\n", chain, sha256.Sum256(keys))
	if !ed25519.Verify(receipt[keyAt:signatureAt], text, receipt[signatureAt:countAt]) {
		return
	}
	addr := netip.AddrFrom4([4]byte(receipt[addrAt:]))
	for len(keys) > 0 {
		size := 33
		if keys[0] == 1 {
			_, n := binary.Uvarint(keys[1:])
			size = 1 + max(n, 0)
		}
		key := string(keys[:min(size, len(keys))])
		if !slices.Contains(s[key], addr) {
			s[key] = append(s[key], addr)
		}
		keys = keys[len(key):]
	}
}
