package peer

import (
	"bytes"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func FuzzMeasured(f *testing.F) {
	f.Add(encodeMeasured(hint.From([hint.Size]byte{1, 2, 3, 9, 20})))
	f.Fuzz(func(t *testing.T, file []byte) {
		folder := disktest.NewMem()
		if err := disk.Replace(folder, measuredFile, file); err != nil {
			t.Fatal(err)
		}
		if h := loadMeasured(folder); h != (hint.Hint{}) && !bytes.Equal(encodeMeasured(h), file) {
			t.Errorf("%x gives %v", file, h)
		}
	})
}
