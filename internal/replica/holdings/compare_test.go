package holdings

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	blocks   = 1000
	perBlock = 5
)

var whole = Section{Kind: item.Locator, Blocks: store.Range{To: blocks}}

type anything struct{}

func (anything) Open(item.Key, history.Proven, item.Part) (item.Check, error) { return anything{}, nil }
func (anything) Parts() int                                                   { return 1 }
func (anything) Feed(item.Part) error                                         { return item.ErrInvalid }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// filled returns a store of locators in shard 0, without those whose numbers it lacks.
func filled(t *testing.T, lacks func(n int) bool) *store.Store {
	builder := historytest.NewBuilder(make([][32]byte, blocks)...)
	var items []item.Verified
	for block := range uint64(blocks) {
		header := historytest.Header(builder, block)
		for i := range perBlock {
			if n := int(block)*perBlock + i; !lacks(n) {
				var name [32]byte
				binary.BigEndian.PutUint64(name[:], uint64(n))
				items = append(items, must(item.Verify(anything{}, item.LocatorKey(name), header, []item.Part{{Data: make([]byte, 300)}})))
			}
		}
	}
	s := must(store.Open(must(disk.NewQuota(disktest.NewMem(), 1<<30)), store.Config{Sharding: 1}))
	if err := s.Put(items); err != nil {
		t.Fatal(err)
	}
	return s
}

// idleServer serves a store whose shards have all their copies, and finds its line idle.
func idleServer(t *testing.T, st *store.Store) *Server {
	conn := must(netsim.New(netsim.LAN(), 1).Listen(netip.MustParseAddrPort("10.0.0.1:1"), netsim.Peer))
	line := transport.New(conn, transport.Config{Handler: &Server{}})
	t.Cleanup(func() { _ = line.Close() })
	return NewServer(st, nil, line, copies(item.Copies))
}

func connect(t *testing.T, h transport.Handler) Remote {
	network := netsim.New(netsim.LAN(), 1)
	addr := netip.MustParseAddrPort("10.0.0.1:1")
	server := transport.New(must(network.Listen(addr, netsim.Peer)), transport.Config{Handler: h})
	caller := transport.New(must(network.Listen(netip.MustParseAddrPort("10.0.0.2:1"), netsim.Peer)), transport.Config{})
	t.Cleanup(func() { _ = errors.Join(server.Close(), caller.Close()) })
	return Remote{Endpoint: caller, Sharding: 1, Peer: transport.Contact{ID: server.ID(), Addr: addr}}
}

func TestComparisonFindsExactlyWhatIsLacking(t *testing.T) {
	none := func(int) bool { return false }
	for name, c := range map[string]struct {
		weLack, theyLack func(int) bool
		maxListings      int
	}{
		"equal":            {none, none, 0},
		"we have nothing":  {func(int) bool { return true }, none, 1},
		"we lack one":      {func(n int) bool { return n == 2345 }, none, 3},
		"we lack the tip":  {func(n int) bool { return n > 4990 }, none, 3},
		"they lack one":    {none, func(n int) bool { return n == 17 }, 3},
		"each lacks one":   {func(n int) bool { return n == 16 }, func(n int) bool { return n == 17 }, 3},
		"we lack some all": {func(n int) bool { return n%7 == 0 }, none, 273},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				theirs := filled(t, c.theyLack)
				tally := must(ContentsOf(theirs, 0, blocks))[1]
				comparison := Comparison{Store: filled(t, c.weLack), Remote: connect(t, idleServer(t, theirs))}
				batches := Batches(must(comparison.Gaps(t.Context(), whole, tally)))
				if comparison.Listings > c.maxListings {
					t.Errorf("took %d listings", comparison.Listings)
				}
				for block := range blocks {
					lacking := false
					for n := block * perBlock; n < (block+1)*perBlock; n++ {
						lacking = lacking || c.weLack(n) && !c.theyLack(n)
					}
					asked := slices.ContainsFunc(batches, func(b Batch) bool {
						return Pull{Kind: item.Locator, Blocks: b.Blocks}.Asks(item.Item{Key: item.LocatorKey([32]byte{}), Block: uint64(block)}, 1)
					})
					if asked != lacking {
						t.Fatalf("block %d: pulled %v, lacking %v", block, asked, lacking)
					}
				}
				for _, b := range batches {
					if b.Bytes > PullSize || len(b.Blocks) > maxRanges {
						t.Errorf("a batch has %d bytes in %d ranges", b.Bytes, len(b.Blocks))
					}
				}
			})
		})
	}
}

func TestSamplingShowsUpAnInflatedClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remote := connect(t, idleServer(t, filled(t, func(n int) bool { return n%10 != 0 })))
		const kept = blocks * perBlock / 10
		if listed := must(remote.list(t.Context(), whole)).count(); listed != kept {
			t.Fatalf("%d entries, want %d", listed, kept)
		}
		shown := 0
		for range 200 {
			must(remote.Sample(t.Context(), whole, rand.IntN(kept)))
			if _, err := remote.Sample(t.Context(), whole, rand.IntN(10*kept)); err == nil {
				shown++
			}
		}
		if shown > 60 {
			t.Errorf("a peer with a tenth of its claim showed an item %d times in 200", shown)
		}
	})
}

func TestInventedListingsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		huge := Tally{Count: 1, Bytes: 1 << 30}
		remote := connect(t, transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			section, _, err := parseList(req.Body)
			if err != nil {
				t.Error(err)
			}
			l := listing{entries: []store.Entry{{Block: section.Blocks.From}}}
			if section.Blocks.To-section.Blocks.From > 1 {
				l = listing{parts: slices.Repeat([]Tally{huge}, len(split(section.Blocks)))}
			}
			return transport.Response{Body: l.append(nil, section)}
		}))
		c := Comparison{Store: filled(t, func(int) bool { return true }), Remote: remote}
		if _, err := c.Gaps(t.Context(), Section{Kind: item.Locator, Blocks: store.All}, huge); !errors.Is(err, errEndless) {
			t.Errorf("err = %v", err)
		}
	})
}

// A census lists the bundles of peers that it does not trust, and keeps the entries.
func TestBundleListingsAreNoLongerThanTheirShard(t *testing.T) {
	const sharding = item.Sharding(16)
	section := Section{Kind: item.Bundle, Blocks: store.Range{To: 18_000_000}} // 275 bundles
	for name, invented := range map[string]listing{
		"split for no reason": {parts: slices.Repeat([]Tally{{Count: 1}}, fanout)},
		"one block twice":     {entries: make([]store.Entry, 2)},
	} {
		if _, err := parseListing(invented.append(nil, section), section, sharding); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestSlackSavesListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		theirs, ours := filled(t, func(int) bool { return false }), filled(t, func(n int) bool { return n%7 == 0 })
		comparison := Comparison{Store: ours, Remote: connect(t, idleServer(t, theirs)), Slack: 64 << 10}
		listed := 0
		for _, gap := range must(comparison.Gaps(t.Context(), whole, must(ContentsOf(theirs, 0, blocks))[1])) {
			listed += gap.Count
		}
		if comparison.Listings > 1+fanout || listed != blocks*perBlock {
			t.Errorf("%d listings found gaps with %d items", comparison.Listings, listed)
		}
	})
}

func TestThePagesOfALargeTableAreListedPulledAndShown(t *testing.T) {
	const block, pages = 1<<21 - 1, 9000
	synctest.Test(t, func(t *testing.T) {
		builder := historytest.NewBuilder(make([][32]byte, 2)...)
		header := historytest.Header(builder, 1) // which stands for that block's
		var items []item.Verified
		for key := range index.KeysOf(block) {
			if item.Sharding(1).Of(key) == 0 && len(items) < pages {
				items = append(items, must(item.Verify(anything{}, key, header, []item.Part{{Data: make([]byte, 300)}})))
			}
		}
		empty := func() *store.Store { return filled(t, func(int) bool { return true }) }
		theirs := empty()
		server := idleServer(t, theirs)
		server.log = history.NewLog(builder.Root(1))
		if err := errors.Join(theirs.Put(items), server.log.Pull(t.Context(), builder)); err != nil {
			t.Fatal(err)
		}
		remote := connect(t, transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if c, err := parseChallenge(req.Body); err == nil && req.Proved {
				return server.show(c)
			}
			return server.Serve(ctx, req)
		}))
		comparison, asked := Comparison{Store: empty(), Remote: remote}, 0
		for _, b := range Batches(must(comparison.Gaps(t.Context(), Section{Kind: item.Page, Blocks: whole.Blocks}, must(ContentsOf(theirs, 0, blocks))[2]))) {
			if pull := must(ParsePull(Pull{Kind: item.Page, Blocks: b.Blocks, Skip: b.Skip}.Append(nil))); pull.Skip == asked {
				asked += b.Count
			}
		}
		if asked != pages {
			t.Errorf("the pulls ask for %d pages of %d", asked, pages)
		}
		for page, err := range Pages(theirs, 0, nil, []transport.ID{remote.Peer.ID}) {
			if err := remote.Show(t.Context(), must(page, err)); err != nil {
				t.Error(err)
			}
		}
	})
}
