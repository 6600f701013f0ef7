package bridge

import (
	"cmp"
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
	sizes, err := fsys.List()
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

// ReadReceipts visits the receipts in a bridge's folder, oldest first. It leaves
// out those that are torn, or whose signatures do not hold for the chain.
func ReadReceipts(fsys disk.FS, chainID uint64, visit func(admit.Receipt)) error {
	files, err := receiptFiles(fsys)
	if err != nil {
		return err
	}
	for _, f := range files {
		data, err := disk.ReadFile(fsys, f.name())
		if disk.IgnoreMissing(err) != nil {
			return err
		}
		r := codec.NewReader(data)
		for form := admit.Form(r.Byte()); r.Len() > 0; {
			if receipt, err := admit.DecodeReceipt(r.Bytes(), form); err == nil && receipt.Valid(chainID) {
				visit(receipt)
			}
		}
	}
	return nil
}

// A receiptLog appends to the newest file.
type receiptLog struct {
	fsys disk.FS
	form admit.Form
	file receiptFile // of size zero before the first write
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
		data = append(data, byte(l.form))
	}
	for _, r := range receipts {
		one = r.Append(one[:0])
		data = codec.AppendBytes(data, one)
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
	l.file = receiptFile{number: 1}
	total := int64(receiptsFileSize)
	for _, f := range slices.Backward(files) {
		l.file.number = max(l.file.number, f.number+1)
		if total += f.size; total > receiptsKept {
			if err := l.fsys.Remove(f.name()); err != nil {
				return err
			}
		}
	}
	return nil
}
