package feed

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// indexHeader comes with each answer about the checkpoint, from a node that keeps an index.
const indexHeader = "Tracewell-Index"

// Index is the part of a node that keeps the index. One that keeps none gives [index.ErrNone].
type Index interface {
	// IndexSize returns the number of blocks whose tables are signed.
	IndexSize(ctx context.Context) (uint64, error)
	// IndexItem returns a page of a signed table, or a tile.
	IndexItem(ctx context.Context, key item.Key) (item.Item, error)
	// CastIndex takes a vote, as [indexer.Signed.Count] says.
	CastIndex(ctx context.Context, v indexer.Vote) (next uint64, err error)
}

// routeIndex adds the index to the feed. A node that keeps none answers 404.
func (s *Server) routeIndex(mux *http.ServeMux) {
	a := s.cfg.Index
	if a == nil {
		mux.Handle(feedPath+"index/", http.NotFoundHandler())
		return
	}
	mux.HandleFunc("POST "+feedPath+"index/votes", serveVotes(s.gate, a.CastIndex))
	mux.HandleFunc("GET "+feedPath+"index/size", func(w http.ResponseWriter, r *http.Request) {
		size, err := a.IndexSize(r.Context())
		s.answer(w, r, strconv.AppendUint(nil, size, 10), err)
	})
	mux.HandleFunc("GET "+feedPath+"index/items/{key}", func(w http.ResponseWriter, r *http.Request) {
		key, err := hex.DecodeString(r.PathValue("key"))
		if err != nil || len(key) != 1+len(item.Key{}.Name) {
			http.Error(w, "the path has something other than a key", http.StatusBadRequest)
			return
		}
		body, err := s.gate.laneOf(r).build(r.Context(), func() ([]byte, error) {
			it, err := a.IndexItem(r.Context(), item.Key{Kind: item.Kind(key[0]), Name: [32]byte(key[1:])})
			return encodeItems([]item.Item{it}, nil), err
		})
		s.answer(w, r, body, err)
	})
}

// IndexSize implements [Index].
func (r *Remote) IndexSize(ctx context.Context) (uint64, error) {
	return r.indexNumber(ctx, http.MethodGet, "index/size", nil)
}

// CastIndex implements [Index].
func (r *Remote) CastIndex(ctx context.Context, v indexer.Vote) (uint64, error) {
	vote, _ := json.Marshal(v) // every field has a JSON form
	return r.indexNumber(ctx, http.MethodPost, "index/votes", vote)
}

// indexNumber is [Remote.number] for a path of the index. A proxy with no node behind it answers 404 too, so
// that counts only if it comes again after a checkpoint, which did not come with [indexHeader].
func (r *Remote) indexNumber(ctx context.Context, method, path string, content []byte) (uint64, error) {
	n, err := r.number(ctx, method, path, content)
	if !errors.As(err, &noSuchPath{}) {
		return n, err
	}
	if _, err := r.Checkpoint(ctx); err != nil && !errors.Is(err, history.ErrBehind) {
		return 0, err
	}
	if n, err = r.number(ctx, method, path, content); errors.As(err, &noSuchPath{}) && !r.keepsIndex.Load() {
		return 0, index.ErrNone
	}
	return n, err
}

// IndexItem implements [Index]. The item's Block is left zero.
func (r *Remote) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	path := fmt.Sprintf("index/items/%02x%x", key.Kind, key.Name)
	body, err := r.get(ctx, path)
	if errors.As(err, &noSuchPath{}) {
		if _, none := r.IndexSize(ctx); errors.Is(none, index.ErrNone) {
			err = none
		}
	}
	if err != nil {
		return item.Item{}, err
	}
	items, err := decodeItems(0, body, nil)
	if err != nil || len(items) != 1 {
		return item.Item{}, r.notTheFeed(path, body)
	}
	return items[0], nil
}

// noSuchPath is the error for status 404.
type noSuchPath struct{ error }
