package bridge

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// holders shows damage to the one part of a receipt that no signature covers, its address. It has the CRC-32 of each
// holder in one file of receipts. Its own file, which is durable first, lists those and then the CRC-32 of that list.
type holders map[uint32]struct{}

func (f receiptFile) holdersName() string { return fmt.Sprintf("holders.%d", f.number) }

func holderSum(c transport.Contact) uint32 {
	return crc32.ChecksumIEEE(wire.AppendContacts(nil, []transport.Contact{c}))
}

// admits is true for any contact if h is nil.
func (h holders) admits(c transport.Contact) bool {
	_, ok := h[holderSum(c)]
	return ok || h == nil
}

func (h holders) encode() (data []byte) {
	for _, sum := range slices.Sorted(maps.Keys(h)) {
		data = binary.BigEndian.AppendUint32(data, sum)
	}
	return codec.Seal(data)
}

// readHolders returns nil if the list is damaged, or missing as in an older folder, so that costs no receipt.
func readHolders(fsys disk.FS, f receiptFile) (holders, error) {
	data, err := disk.ReadFile(fsys, f.holdersName())
	r, h := codec.Unseal(data), holders{}
	for range r.Len() / crc32.Size {
		h[r.Uint32()] = struct{}{}
	}
	if len(h) == 0 || r.Finish() != nil {
		return nil, disk.IgnoreMissing(err)
	}
	return h, nil
}
