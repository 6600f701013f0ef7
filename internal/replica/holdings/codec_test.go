package holdings

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

var (
	sampleSummary = &Summary{LogSize: 1000, Newer: true, Distrusts: true, Filling: true, Spare: 1 << 30, Suspects: []transport.ID{7}, Fresh: blockset.Set{{From: 4, To: 90}}, Claims: []Claim{
		{Shard: 0, Surplus: true, Contents: Contents{{Count: 3, Bytes: 450_000, Digest: 9}, {}}},
		{Shard: 9, Contents: Contents{{Count: 5, Bytes: 1, Digest: 2}}, Positions: Positions{{{From: 0, To: 4}, {From: 7, To: 8}}}},
		{Shard: 11, Contents: Contents{EpochKind: {Count: 1, Bytes: 16_800, Digest: 4}}},
		{Shard: 200},
	}}
	samplePull = Pull{
		Mirror: true, Grain: 8, Bookmarks: wire.Bookmarks{{Length: 5}, {Length: 70_000, Digest: [32]byte{1}}},
		Shard: 5, Kind: item.Locator, Blocks: []store.Range{{From: 1, To: 9}, {From: 9, To: 300}},
	}
)

func TestMessagesSurviveEncoding(t *testing.T) {
	if got, err := ParseSummary(sampleSummary.Append(nil), 8); err != nil || !reflect.DeepEqual(got, sampleSummary) {
		t.Errorf("summary = %+v, %v", got, err)
	}
	if _, err := ParseSummary(sampleSummary.Append(nil), 7); err == nil {
		t.Error("a claim to shard 200 of 128 is accepted")
	}
	if got, err := ParsePull(samplePull.Append(nil)); err != nil || !reflect.DeepEqual(got, samplePull) {
		t.Errorf("pull = %+v, %v", got, err)
	}
}

func TestTheLargestRequestsFitADatagram(t *testing.T) {
	pull := Pull{Shard: item.MaxShard, Kind: item.Bundle}
	for i := range uint64(maxRanges) {
		pull.Blocks = append(pull.Blocks, store.Range{From: (2*i + 1) << 58, To: (2*i + 2) << 58})
	}
	for range wire.MaxBookmarks {
		pull.Bookmarks = append(pull.Bookmarks, wire.Bookmark{Length: transport.MaxReply})
	}
	nudge := Nudge{}
	for range MaxNudged {
		nudge.Shards = append(nudge.Shards, item.MaxShard)
	}
	summary := SummaryRequest{Below: math.MaxUint64, Limit: MaxClaims, Near: item.MaxShard}
	for _, request := range [][]byte{pull.Append(nil), nudge.Append(nil), summary.Append(nil)} {
		if len(request) > transport.MaxRequest {
			t.Errorf("a request of type %#x takes %d bytes", request[0], len(request))
		}
	}
}

func TestSplitCoversItsRange(t *testing.T) {
	for _, blocks := range []store.Range{{To: 2}, {From: 5, To: 22}, {From: 1, To: 18_000_000}, {To: math.MaxUint64}} {
		next := blocks.From
		parts := split(blocks)
		for _, part := range parts {
			if part.From != next || part.To <= part.From {
				t.Fatalf("%v splits into %v", blocks, parts)
			}
			next = part.To
		}
		if next != blocks.To || len(parts) < 2 || len(parts) > fanout {
			t.Errorf("%v splits into %v", blocks, parts)
		}
	}
}

// sameAgain fails unless what was accepted encodes to the same bytes.
func sameAgain(t *testing.T, in []byte, err error, encode func([]byte) []byte) {
	t.Helper()
	if err == nil && !bytes.Equal(encode(nil), in) {
		t.Errorf("%x encodes again as %x", in, encode(nil))
	}
}

// plainRequest returns a request for a summary with none of the blocks that the protocol ignores. Every other byte stays.
func plainRequest(in []byte) []byte {
	r := wire.OpenRequest(in, TypeSummary)
	for range 3 {
		r.Uvarint()
	}
	start := in[:len(in)-r.Len()]
	ReadBlocks(r, maxFresh)
	return slices.Concat(start, AppendBlocks(nil, nil), r.Rest())
}

// plainSummary returns a summary with the
// flag for filling on every claim if it is on any. Every other byte stays.
func plainSummary(in []byte) []byte {
	const filling, positions, index = 2, 16, 32
	r := codec.NewReader(in)
	var plain []byte
	keep := func(read func()) {
		rest := in[len(in)-r.Len():]
		read()
		plain = append(plain, rest[:len(rest)-r.Len()]...)
	}
	var flagsAt []int
	keep(func() {
		_, _, _ = r.Uvarint(), r.Uvarint(), r.Byte()
		for range r.Int(MaxSuspects) {
			r.Uint64()
		}
		ReadBlocks(r, maxFresh)
		flagsAt = make([]int, r.Count(1))
	})
	var onAny byte
	for i := range flagsAt {
		keep(func() { r.Uvarint() })
		set := r.Byte()
		flagsAt[i], plain, onAny = len(plain), append(plain, set), onAny|set
		var contents Contents
		keep(func() { contents = readContents(r, set&index != 0, set&(2*index) != 0) })
		if set&positions != 0 {
			keep(func() { readPositions(r, contents) })
		}
	}
	for _, at := range flagsAt {
		plain[at] |= onAny & filling
	}
	return append(plain, r.Rest()...)
}

func FuzzRequests(f *testing.F) {
	f.Add(SummaryRequest{Below: 500, Limit: 9, Near: 3}.Append(nil))
	f.Add(SummaryRequest{Below: 500, Near: 3, Grain: 2, Positions: true}.Append(nil))
	f.Add(Nudge{From: 1, Shards: []item.Shard{3, 900}}.Append(nil))
	f.Add(Nudge{From: 1, Shards: []item.Shard{3}, Need: Place}.Append(nil))
	f.Add(samplePull.Append(nil))
	f.Add(Farewell{From: 1}.Append(nil))
	f.Add(Appeal{Block: 700, Shard: 3}.Append(nil))
	f.Add(challenge{Section{Shard: 1, Kind: item.Bundle, Blocks: store.All}, nonce{7}, 3}.append(nil))
	f.Add(showing{9, []mark{{1, 2}}}.append(nil, challenge{}))
	f.Add(Pull{Kind: item.Locator, Blocks: samplePull.Blocks[:1], Skip: 1300}.Append(nil))
	f.Add(appendList(nil, Section{Shard: 1, Kind: item.Bundle, Blocks: store.All}, 8))
	f.Fuzz(func(t *testing.T, in []byte) {
		q, err := ParseSummaryRequest(in)
		sameAgain(t, plainRequest(in), err, q.Append)
		nudge, err := ParseNudge(in)
		sameAgain(t, in, err, nudge.Append)
		pull, err := ParsePull(in)
		sameAgain(t, in, err, pull.Append)
		farewell, err := ParseFarewell(in)
		sameAgain(t, in, err, farewell.Append)
		appeal, err := ParseAppeal(in)
		sameAgain(t, in, err, appeal.Append)
		c, err := parseChallenge(in)
		sameAgain(t, in, err, c.append)
		shown, err := parseShowing(in, challenge{Section: Section{Blocks: store.All}})
		sameAgain(t, in, err, func(b []byte) []byte { return shown.append(b, challenge{}) })
		section, grain, err := parseList(in)
		sameAgain(t, in, err, func(b []byte) []byte { return appendList(b, section, grain) })
	})
}

func FuzzSummary(f *testing.F) {
	f.Add(sampleSummary.Append(nil))
	f.Fuzz(func(t *testing.T, in []byte) {
		s, err := ParseSummary(in, 8)
		sameAgain(t, plainSummary(in), err, s.Append)
	})
}

func FuzzListing(f *testing.F) {
	f.Add([]byte{0, 2, 0, 100, 2, 100}, false, uint64(0), uint64(10))
	f.Add([]byte{1, 0, 0}, true, uint64(4), uint64(6))
	f.Fuzz(func(t *testing.T, in []byte, locators bool, from, to uint64) {
		section := Section{Kind: item.Bundle, Blocks: store.Range{From: min(from, to), To: max(from, to)}}
		if locators {
			section.Kind = item.Locator
		}
		l, err := parseListing(in, section, 1)
		sameAgain(t, in, err, func(b []byte) []byte { return l.append(b, section) })
	})
}
