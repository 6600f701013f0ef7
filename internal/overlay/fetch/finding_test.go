package fetch

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A gateway that asks hundreds of times a second sees each honest peer be late now and then.
func TestGrudgesReorderAShortlistAndDoNotWidenIt(t *testing.T) {
	conn, err := transport.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	f := New(Config{Root: historytest.NewBuilder().Root(8), Endpoint: endpoint})
	defer f.Close()
	entries := make([]hint.Entry, item.Copies)
	for i := range entries {
		e := &entries[i]
		e.Contact = transport.Contact{ID: transport.ID(1 + i), Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + i)}), 1)}
		e.Hint = hint.From([hint.Size]byte{3: 2})
		e.Settled = true
		f.experience.time(timing{Contact: e.Contact, rtt: 2 * time.Millisecond, claimed: e.Place})
		if i < len(entries)-1 {
			f.experience.noteFailure(e.Contact)
		}
	}
	list := (&finding{f: f}).shortlist(entries)
	if first, want := list.Peers[0].Contact, entries[len(entries)-1].Contact; list.Width != minWidth || first != want {
		t.Errorf("it asks %d peers, and %v first; want %d and %v", list.Width, first, minWidth, want)
	}
}

func TestBlobCacheKeepsWhatSavesMost(t *testing.T) {
	blob := func(size int) item.Blob { return item.NewBlob(bytes.Repeat([]byte{1}, size)) }
	c := NewBlobCache(100)
	for _, step := range []struct{ used, want []int }{
		{[]int{10, 50, 30}, []int{50, 30, 10}},
		{[]int{10}, []int{50, 10, 30}},
		{[]int{10, 35}, []int{10, 50, 35}},
	} {
		var used []item.Blob
		for _, size := range step.used {
			used = append(used, blob(size))
		}
		c.Used([]item.Part{{Blobs: used}})
		var got []int
		for _, b := range c.Best(9) {
			got = append(got, len(b.Bytes()))
		}
		if !slices.Equal(got, step.want) {
			t.Fatalf("after %v it holds %v, want %v", step.used, got, step.want)
		}
	}
}

func TestABusyBlobCacheStaysNearItsLimitAndFollowsWhatIsUsed(t *testing.T) {
	const limit, size = 10_000, 100
	blob := func(n int) item.Blob {
		return item.NewBlob(binary.BigEndian.AppendUint64(make([]byte, size-8), uint64(n)))
	}
	c := NewBlobCache(limit)
	for fetch := range 4 * ageEvery {
		favourite := blob(-1 - fetch/(2*ageEvery))
		if c.Used([]item.Part{{Blobs: []item.Blob{blob(fetch), favourite}}}); len(c.entries)*size > limit+limit/rankEvery {
			t.Fatalf("after %d fetches it holds %d blobs", fetch, len(c.entries))
		}
	}
	if c.Best(1)[0].Hash() != blob(-2).Hash() {
		t.Error("the old favourite is still first")
	}
}

func TestOnlyARunOfSearchesWithNoFailureNarrowsTheNext(t *testing.T) {
	e := newExperience(nil)
	var widths []int
	for i := range 17 {
		var failed []transport.Contact
		if widths = append(widths, e.width()); i == 6 {
			failed = make([]transport.Contact, 1)
		}
		e.searched(failed)
	}
	if want := []int{3, 3, 3, 3, 3, 3, 2, 4, 4, 4, 3, 3, 3, 3, 3, 3, 2}; !slices.Equal(widths, want) {
		t.Errorf("the widths are %v, not %v", widths, want)
	}
}
