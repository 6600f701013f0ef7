package peer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"syscall"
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
	for name, c := range map[string]struct {
		unreadable []string
		remove     string
		same       bool
	}{
		"the file":             {unreadable: []string{identityFile}, same: true},
		"the spare":            {unreadable: []string{spareFile}, same: true},
		"both":                 {unreadable: []string{identityFile, spareFile}},
		"in a released folder": {unreadable: []string{identityFile}, remove: spareFile},
	} {
		t.Run(name, func(t *testing.T) {
			folder := disktest.NewMem()
			identity := func() ed25519.PrivateKey {
				t.Helper()
				key, err := Identity(folder)
				if err != nil {
					t.Fatal(err)
				}
				return key
			}
			first := identity()
			if c.remove != "" && folder.Remove(c.remove) != nil {
				t.Fatal("there is no spare")
			}
			folder.SetFault(func(op disktest.Op, name string) error {
				if op == disktest.Read && slices.Contains(c.unreadable, name) {
					return syscall.EIO
				}
				return nil
			})
			if during := identity(); c.same && !during.Equal(first) {
				t.Error("one bad sector changed the identity")
			}
			if folder.SetFault(nil); !identity().Equal(first) {
				t.Error("a passing error changed the identity for good")
			}
		})
	}
}

func TestRemovingTheIdentityMakesANewOne(t *testing.T) {
	folder := disktest.NewMem()
	first, err := Identity(folder)
	removed := folder.Remove(identityFile)
	second, again := Identity(folder)
	if err := errors.Join(err, removed, again); err != nil || second.Equal(first) {
		t.Errorf("the key is the same, or %v", err)
	}
}

func TestTheStoresTagLastsAsLongAsTheIdentity(t *testing.T) {
	const tag = "3e3302c8-0c609e71"
	folder := disktest.NewMem()
	start := func() string {
		if _, err := Identity(folder); err != nil {
			t.Fatal(err)
		}
		return savedTag(folder)
	}
	if start() != "" {
		t.Fatal("a new peer has a tag")
	}
	saveTag(folder, tag)
	for _, name := range []string{identityFile, spareFile, identityFile} {
		if err := folder.WriteAt(name, []byte{0}, int64(2*identitySize)); err != nil || start() != tag {
			t.Fatalf("damage to %s lost the tag (%v)", name, err)
		}
	}
	if err := folder.Remove(identityFile); err != nil || start() != "" {
		t.Errorf("a new identity has the old tag (%v)", err)
	}
}

func FuzzIdentity(f *testing.F) {
	f.Add(encodeIdentity(make([]byte, 32)))
	f.Fuzz(func(t *testing.T, in []byte) {
		if tag, _ := decodeTag(in); !bytes.Contains(in, []byte(tag)) {
			t.Errorf("%x gives the tag %q", in, tag)
		}
		if seed, ok := decodeIdentity(in); ok && !bytes.Contains(in, encodeIdentity(seed)) {
			t.Errorf("%x gives the seed %x", in, seed)
		}
	})
}
