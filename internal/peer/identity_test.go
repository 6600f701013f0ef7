package peer

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestIdentitySurvivesPowerLossAndAnyOneDamagedByte(t *testing.T) {
	folder := disktest.NewMem()
	first, err := Identity(folder)
	if err != nil {
		t.Fatal(err)
	}
	folder = folder.PowerLoss(nil)
	// Each start mends the file, or the two damaged bytes in a row would be too many.
	for i := range int64(identitySize) {
		for _, off := range []int64{i, i + int64(identitySize)} {
			b := make([]byte, 1)
			if err := errors.Join(folder.ReadAt(identityFile, b, off), folder.WriteAt(identityFile, []byte{^b[0]}, off)); err != nil {
				t.Fatal(err)
			}
			if again, err := Identity(folder); err != nil || !again.Equal(first) {
				t.Fatalf("with byte %d damaged the identity changed (%v)", off, err)
			}
		}
	}
}

func TestAnUnreadableIdentityIsNotReplaced(t *testing.T) {
	folder, broken := disktest.NewMem(), errors.New("input/output error")
	if _, err := Identity(folder); err != nil {
		t.Fatal(err)
	}
	folder.SetFault(func(op disktest.Op, _ string) error {
		if op == disktest.Read {
			return broken
		}
		return nil
	})
	if _, err := Identity(folder); !errors.Is(err, broken) {
		t.Errorf("err = %v", err)
	}
}

func FuzzIdentity(f *testing.F) {
	f.Add(encodeIdentity(make([]byte, 32)))
	f.Fuzz(func(t *testing.T, in []byte) {
		if seed, ok := decodeIdentity(in); ok && !bytes.Contains(in, encodeIdentity(seed)) {
			t.Errorf("%x gives the seed %x", in, seed)
		}
	})
}
