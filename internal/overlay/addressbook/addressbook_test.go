package addressbook_test

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func contacts(from, to int) (list []transport.Contact) {
	for i := from; i < to; i++ {
		list = append(list, transport.Contact{ID: transport.ID(i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(i)}), 7000)})
	}
	return list
}

func TestAShortListDoesNotEmptyTheBook(t *testing.T) {
	folder := disktest.NewMem()
	for _, list := range [][]transport.Contact{contacts(1, 100), contacts(200, 202), nil} {
		if err := addressbook.Save(folder, list); err != nil {
			t.Fatal(err)
		}
	}
	if got, want := addressbook.Load(folder), append(contacts(200, 202), contacts(1, addressbook.Size-1)...); !slices.Equal(got, want) {
		t.Errorf("the book is %v", got)
	}
}

func TestABookIsSavedBeforeTheProgramEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		folder := disktest.NewMem()
		go addressbook.Keep(ctx, folder, func() []transport.Contact { return contacts(1, 5) }, slog.New(slog.DiscardHandler))
		time.Sleep(3 * time.Second)
		if got := addressbook.Load(folder); !slices.Equal(got, contacts(1, 5)) {
			t.Errorf("the book is %v", got)
		}
	})
}

// version1 is a book with contact 1.
const version1 = "010100000000000000017f0000011b5800ec06f79b"

func FuzzLoad(f *testing.F) {
	sound, _ := hex.DecodeString(version1)
	f.Add(sound)
	f.Add(sound[:len(sound)-crc32.Size])
	f.Fuzz(func(t *testing.T, saved []byte) {
		for _, file := range [][]byte{saved, binary.BigEndian.AppendUint32(slices.Clip(saved), crc32.ChecksumIEEE(saved))} {
			folder := disktest.NewMem()
			if err := disk.Replace(folder, addressbook.File, file); err != nil {
				t.Fatal(err)
			}
			if got := addressbook.Load(folder); len(got) > addressbook.Size || slices.Equal(file, sound) && !slices.Equal(got, contacts(1, 2)) {
				t.Errorf("the book is %v", got)
			}
		}
	})
}
