package archive

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// routeIndex adds the index to the feed. An archive that keeps none answers 404.
func (a *Archive) routeIndex(mux *http.ServeMux) {
	if a.indexing == nil {
		mux.Handle(feedPath+"index/", http.NotFoundHandler())
		return
	}
	mux.HandleFunc("POST "+feedPath+"index/votes", serveVotes(a.door, a.CastIndex))
	mux.HandleFunc("GET "+feedPath+"index/size", func(w http.ResponseWriter, r *http.Request) {
		size, err := a.IndexSize(r.Context())
		writeAnswer(w, strconv.AppendUint(nil, size, 10), err)
	})
	mux.HandleFunc("GET "+feedPath+"index/items/{key}", func(w http.ResponseWriter, r *http.Request) {
		key, err := hex.DecodeString(r.PathValue("key"))
		if err != nil || len(key) != 1+len(item.Key{}.Name) {
			http.Error(w, "the path has something other than a key", http.StatusBadRequest)
			return
		}
		body, err := a.door.laneOf(r).build(r.Context(), func() ([]byte, error) {
			it, err := a.IndexItem(r.Context(), item.Key{Kind: item.Kind(key[0]), Name: [32]byte(key[1:])})
			return encodeItems([]item.Item{it}), err
		})
		writeAnswer(w, body, err)
	})
}

// IndexSize is [Archive.IndexSize].
func (r *Remote) IndexSize(ctx context.Context) (uint64, error) {
	size, err := r.number(ctx, http.MethodGet, "index/size", nil)
	return size, noIndex(err)
}

// CastIndex is [Archive.CastIndex].
func (r *Remote) CastIndex(ctx context.Context, v indexer.Vote) (uint64, error) {
	vote, _ := json.Marshal(v) // every field has a JSON form
	next, err := r.number(ctx, http.MethodPost, "index/votes", vote)
	return next, noIndex(err)
}

// IndexItem is [Archive.IndexItem]. The item's Block is left zero.
func (r *Remote) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	path := fmt.Sprintf("index/items/%02x%x", key.Kind, key.Name)
	body, err := r.get(ctx, path)
	if err != nil {
		return item.Item{}, noIndex(err)
	}
	items, err := decodeItems(0, body)
	if err != nil || len(items) != 1 {
		return item.Item{}, notTheFeed(path, body)
	}
	return items[0], nil
}

func noIndex(err error) error {
	if errors.As(err, &noSuchPath{}) {
		return index.ErrNone
	}
	return err
}

// noSuchPath is the error for status 404.
type noSuchPath struct{ error }
