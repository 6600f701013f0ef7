package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/test/system/record"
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
	s.log.Probe(`"tracewell receipts" lists what the files hold`, s.checkListing(ctx, signed))
	s.log.Probe("each page and tile that was counted has five signers", s.checkIndex(signed))
	for _, number := range stored {
		block, err := s.archive.Block(ctx, number)
		if err != nil {
			return err
		}
		keys := []string{bundleKey(number)}
		for _, hash := range append(block.Transactions, block.Hash) {
			key, err := namedKey("locator", hash)
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		least := record.Stored{Block: number, Signers: len(s.Addrs), Survivors: len(s.Addrs)}
		for _, key := range keys {
			survivors := 0
			for _, addr := range signed[key] {
				if s.Plan.Peers[slices.Index(s.Addrs, addr)].Survives() {
					survivors++
				}
			}
			least.Signers, least.Survivors = min(least.Signers, len(signed[key])), min(least.Survivors, survivors)
		}
		s.log.Add(record.Event{Stored: &least})
	}
	return nil
}

// checkIndex counts the signers of the pages and tiles that docs/protocol/index.md gives each indexed block.
func (s *source) checkIndex(signed signers) error {
	const page, tile, tiles = 3, 4, 1024
	levels := []struct {
		blocks uint64
		pages  int
	}{{1, 1}, {64, 16}, {2048, 256}, {65_536, 8192}}
	enough := map[uint64]int{} // by the block that proves them
	for key, addrs := range signed {
		switch {
		case len(addrs) < 5:
		case key[0] == tile:
			enough[0]++
		case key[0] == page:
			enough[(binary.BigEndian.Uint64([]byte(key[6:]))+1)*levels[key[5]].blocks-1]++
		}
	}
	s.bridgeDisk.Lock()
	defer s.bridgeDisk.Unlock()
	if len(s.indexed) == 0 {
		return errors.New("no block was indexed")
	}
	for block := range s.indexed {
		want := 0
		if block == 0 {
			want = tiles
		}
		for _, level := range levels {
			if (block+1)%level.blocks == 0 {
				want += level.pages
			}
		}
		if enough[block] != want {
			return fmt.Errorf("block %d has %d with five signers, and not %d", block, enough[block], want)
		}
	}
	return nil
}

// checkListing compares the output of "tracewell receipts" with our own reading of the files.
func (s *source) checkListing(ctx context.Context, signed signers) error {
	file, err := os.CreateTemp("", "receipts")
	if err != nil {
		return err
	}
	r := s.Program.RunInto(ctx, file, "receipts", "--root", s.root(), "--data", s.data())
	listing, err := os.ReadFile(file.Name())
	if err := errors.Join(err, file.Close(), os.Remove(file.Name())); err != nil {
		return err
	}
	if r.Code != 0 {
		return errors.New(r.String())
	}
	listed := signers{}
	for line := range strings.Lines(string(listing)) {
		var kind, name, publicKey, addr string
		if _, err := fmt.Sscan(line, &kind, &name, &publicKey, &addr); err != nil {
			return fmt.Errorf("%q: %w", line, err)
		}
		key, err := namedKey(kind, name)
		if kind == "bundle" {
			var number uint64
			number, err = strconv.ParseUint(name, 10, 64)
			key = bundleKey(number)
		}
		signer, addrErr := netip.ParseAddrPort(addr)
		if err := errors.Join(err, addrErr); err != nil {
			return fmt.Errorf("%q: %w", line, err)
		}
		if !slices.Contains(signed[key], signer.Addr()) {
			return fmt.Errorf("no receipt supports %q", line)
		}
		listed.note(key, signer.Addr())
	}
	for key, addrs := range signed {
		if len(listed[key]) != len(addrs) {
			return fmt.Errorf("it lists %v for the key %x, not %v", listed[key], key, addrs)
		}
	}
	return nil
}

func bundleKey(number uint64) string { return string(binary.AppendUvarint([]byte{1}, number)) }

func namedKey(kind, name string) (string, error) {
	key, err := hex.DecodeString(map[string]string{"locator": "02", "page": "03", "tile": "04"}[kind] + strings.TrimPrefix(name, "0x"))
	return string(key), err
}

func (s signers) note(key string, addr netip.Addr) {
	if !slices.Contains(s[key], addr) {
		s[key] = append(s[key], addr)
	}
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
		switch keys[0] {
		case 1:
			_, n := binary.Uvarint(keys[1:])
			size = 1 + max(n, 0)
		case 3:
			size = 18
		case 4:
			size = 5
		}
		key := string(keys[:min(size, len(keys))])
		s.note(key, addr)
		keys = keys[len(key):]
	}
}
