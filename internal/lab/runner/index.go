package runner

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// indexSource returns nil unless the workload needs an index.
func (r *run) indexSource() bridge.IndexSource {
	if !r.indexed {
		return nil
	}
	return cataloguedIndex{r.archive, r.truth}
}

// cataloguedIndex is an index whose items are all entered in a catalog.
type cataloguedIndex struct {
	bridge.IndexSource
	truth *catalog.Catalog
}

func (s cataloguedIndex) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	it, err := s.IndexSource.IndexItem(ctx, key)
	if err == nil {
		s.truth.AddSingle(it)
	}
	return it, err
}

// awaitIndex returns once the bridge has placed the index of the first blocks, if the workload needs one.
func (r *run) awaitIndex(ctx context.Context) error {
	var placed int
	for grew := time.Now(); r.indexed && r.publisher.bridge.Progress().Indexed.Len() <= r.plan.Blocks; {
		if now := r.truth.Len(); now > placed {
			placed, grew = now, time.Now()
		} else if time.Since(grew) > loadTimeout {
			return fmt.Errorf("the load is stuck with the index of blocks %v", r.publisher.bridge.Progress().Indexed)
		}
		if err := beat.Sleep(ctx, poll); err != nil {
			return err
		}
	}
	return nil
}

// indexItems returns those that a block's header proves, for a head start.
func (r *run) indexItems(ctx context.Context, block uint64) (items []item.Item, err error) {
	source := r.indexSource()
	if source == nil {
		return nil, nil
	}
	for size, _ := source.IndexSize(ctx); size <= block; size, _ = source.IndexSize(ctx) {
		if err := beat.Sleep(ctx, poll); err != nil {
			return nil, err
		}
	}
	for key := range index.KeysOf(block) {
		it, err := source.IndexItem(ctx, key)
		if err != nil {
			return nil, err
		}
		items = append(items, it)
	}
	return items, nil
}

// indexCopies returns what a census found of the pages and tiles.
func (r *run) indexCopies(census *fleet.Census) *record.IndexCopies {
	c := &record.IndexCopies{Fewest: item.Copies, Served: item.Copies}
	for _, id := range r.truth.Index() {
		if int(id) < len(census.Hosts) {
			c.Items, c.Fewest, c.Served = c.Items+1, min(c.Fewest, census.Hosts[id]), min(c.Served, census.Served[id])
		}
	}
	return c
}

// judgeAnswer records an answer from a peer that sends junk, if the archive would have given another.
func (c *client) judgeAnswer(ctx context.Context, got fetch.Consumption) {
	if c.run.fleet.Behaviour(got.From.Addr) != workload.Junk {
		return
	}
	want, err := chainindex.Verifier{}.Answer(got.Key, got.Question, &archiveShelf{ctx: context.WithoutCancel(ctx), archive: c.run.archive})
	sameBlob := func(a, b item.Blob) bool { return a.Hash() == b.Hash() }
	if err != nil || !bytes.Equal(judged(got.Question, got.Part.Data), judged(got.Question, want.Data)) || !slices.EqualFunc(got.Part.Blobs, want.Blobs, sameBlob) {
		c.run.history.Add(record.Entry{FalseAnswer: new(c.contact(got.From))})
	}
	if err == nil && isFalsePiece(got.Question, got.Part.Data, want.Data) {
		c.run.history.Add(record.Entry{FalsePiece: new(c.contact(got.From))})
	}
}

// judged returns an answer without its ancestry proofs, which an [archiveShelf] does not know.
func judged(question, answer []byte) []byte {
	parsed, _ := chainindex.ParseQuestion(question)
	if q, ok := parsed.(chainindex.RowsQuestion); ok {
		answer, _, _ = q.Split(answer)
	}
	return answer
}

// isFalsePiece reports whether an answer is an invalid proof. A denial, which is one byte, is none. Nor is a true piece with a false origin.
func isFalsePiece(question, got, want []byte) bool {
	parsed, _ := chainindex.ParseQuestion(question)
	q, ok := parsed.(chainindex.PieceQuestion)
	if !ok || len(got) == 1 || len(want) == 1 {
		return false
	}
	top := func(answer []byte) (hash smt.Hash, wellFormed bool) {
		r := codec.NewReader(answer)
		status := r.Byte()
		if q.Whole() {
			bundle.StoredHeader(r)
		}
		piece := smt.ReadPiece(r, q.From)
		if status != want[0] || r.Finish() != nil {
			return hash, false
		}
		return piece.Top(q.From), true
	}
	gotTop, wellFormed := top(got)
	wantTop, _ := top(want)
	return !wellFormed || gotTop != wantTop
}

// An archiveShelf is an [item.Shelf] that has every item.
type archiveShelf struct {
	ctx     context.Context
	archive *archive.Archive
	blocks  []uint64 // of the heads that it has given
}

func (s *archiveShelf) item(key item.Key) (item.Item, error) {
	if key.Kind != item.Bundle {
		return s.archive.IndexItem(s.ctx, key)
	}
	items, err := s.archive.Items(s.ctx, key.Block())
	if err != nil {
		return item.Item{}, err
	}
	return items[0], nil
}

func (*archiveShelf) AwaitTurn() error { return nil }

func (s *archiveShelf) Head(key item.Key) ([]byte, error) {
	it, err := s.item(key)
	if err != nil {
		return nil, err
	}
	s.blocks = append(s.blocks, it.Block)
	return it.Parts[0].Data, nil
}

// Ancestry gives a blank of the proof's size.
func (s *archiveShelf) Ancestry() ([]byte, error) {
	return make([]byte, history.AncestrySize(s.blocks[len(s.blocks)-1], s.blocks[0])), nil
}

func (s *archiveShelf) Open(key item.Key, _ int, open func(item.Item) (any, error)) (any, error) {
	it, err := s.item(key)
	if err != nil {
		return nil, err
	}
	return open(it)
}
