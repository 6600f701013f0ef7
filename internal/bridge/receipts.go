package bridge

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Receipts are kept in numbered files: their form as a byte, and then each receipt
// after its length. A bridge starts a new file each time that it runs, so a
// write torn by a crash is only ever at the end of one.
const (
	receiptsName     = "receipts.%d"
	receiptsFileSize = 32 << 20
	// receiptsKept bounds all the files together. The oldest go first.
	receiptsKept = 1 << 30
)

type receiptFile struct {
	number int
	size   int64
}

func (f receiptFile) name() string { return fmt.Sprintf(receiptsName, f.number) }

// receiptFiles lists the files, oldest first.
func receiptFiles(fsys disk.FS) ([]receiptFile, error) {
	sizes, err := disk.List(fsys)
	var files []receiptFile
	for name, size := range sizes {
		f := receiptFile{size: size}
		if _, err := fmt.Sscanf(name, receiptsName, &f.number); err == nil && f.name() == name {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b receiptFile) int { return cmp.Compare(a.number, b.number) })
	return files, err
}

// ReadReceipts visits the undamaged receipts in a bridge's folder whose signatures hold for the chain, oldest first. It
// returns the files that have anything else, but for a torn write at the end. It reads past files that fail.
func ReadReceipts(fsys disk.FS, chainID uint64, visit func(admit.Receipt)) (damaged []string, err error) {
	files, err := receiptFiles(fsys)
	for _, f := range files {
		data, unread := disk.ReadSectors(fsys, f.name())
		known, unknown := readHolders(fsys, f) // second, since a running bridge adds to both
		valid := func(r admit.Receipt) bool { return known.admits(r.Holder) && r.Valid(chainID) }
		if err = errors.Join(err, disk.IgnoreMissing(unread), unknown); len(data) > 0 && !scanReceipts(data[1:], valid, visit) {
			damaged = append(damaged, f.name())
		}
	}
	return damaged, err
}

// scanReceipts reports whether it has left nothing out. It steps only by a length that a signature has
// borne out, and tries both forms, so a damaged length or version costs no other receipt.
func scanReceipts(data []byte, valid func(admit.Receipt) bool, visit func(admit.Receipt)) (sound bool) {
	sound, end := true, 0 // of the last receipt
	for at := 0; at < len(data); at++ {
		if receipt, size := firstReceipt(data[at:], valid); size > 0 {
			visit(receipt)
			sound, end = sound && at == end, at+size
			at = end - 1
		}
	}
	size, n := binary.Uvarint(data[end:])
	return sound && (n == 0 || n > 0 && size > uint64(len(data)-end-n))
}

// firstReceipt returns the receipt with which some bytes begin, and its size there, or zero.
func firstReceipt(data []byte, valid func(admit.Receipt) bool) (admit.Receipt, int) {
	r := codec.NewReader(data)
	body := r.Bytes()
	for _, form := range []admit.Form{admit.Flat, admit.Tree} {
		if receipt, err := admit.DecodeReceipt(body, form); err == nil && valid(receipt) {
			return receipt, len(data) - r.Len()
		}
	}
	return admit.Receipt{}, 0
}

// A receiptLog appends to the newest file.
type receiptLog struct {
	fsys    disk.FS
	file    receiptFile // of size zero before the first write
	holders holders     // of that file
}

// write returns once the receipts are durable.
func (l *receiptLog) write(receipts []admit.Receipt) error {
	if len(receipts) == 0 {
		return nil
	}
	var data, one []byte
	fresh := l.file.size == 0 || l.file.size >= receiptsFileSize
	if fresh {
		if err := l.rotate(); err != nil {
			return err
		}
		data = append(data, byte(admit.Flat))
	}
	known := len(l.holders)
	for _, r := range receipts {
		l.holders[holderSum(r.Holder)] = struct{}{}
		one = r.Append(one[:0])
		data = codec.AppendBytes(data, one)
	}
	if len(l.holders) > known {
		if err := disk.Replace(l.fsys, l.file.holdersName(), l.holders.encode()); err != nil {
			return err
		}
	}
	if err := l.fsys.WriteAt(l.file.name(), data, l.file.size); err != nil {
		return err
	}
	l.file.size += int64(len(data))
	if err := l.fsys.Sync(l.file.name()); err != nil || !fresh {
		return err
	}
	return l.fsys.SyncDir()
}

func (l *receiptLog) rotate() error {
	files, err := receiptFiles(l.fsys)
	if err != nil {
		return err
	}
	l.file, l.holders = receiptFile{number: 1}, holders{}
	total := int64(receiptsFileSize)
	for _, f := range slices.Backward(files) {
		l.file.number = max(l.file.number, f.number+1)
		if total += f.size; total > receiptsKept {
			if err := errors.Join(disk.IgnoreMissing(l.fsys.Remove(f.holdersName())), l.fsys.Remove(f.name())); err != nil {
				return err
			}
		}
	}
	return nil
}
