package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// feedPath begins the paths at which an archive feeds bridges. It carries the feed's version.
const feedPath = "/feed/1/"

const checkpointPath, publishedPath = "checkpoint", "published"

// statusBehind answers a request for what is not final yet.
const statusBehind = http.StatusTooEarly

const (
	// holdVote is the longest that an attester waits for the next proposal. It is under the idle timeouts of usual proxies.
	holdVote = 20 * time.Second
	maxVote  = 64 << 10
)

// FeedHandler serves what bridges and attesters need. Nothing there can change the chain.
func (a *Archive) FeedHandler() *http.ServeMux {
	mux, encoded := http.NewServeMux(), &itemCache{blocks: recent.New[uint64, func() ([]byte, error)](cachedBlocks)}
	mux.HandleFunc("POST "+feedPath+"votes", serveVotes(a.door, a.Cast))
	a.routeIndex(mux)
	route := func(pattern string, answer func(r *http.Request, first, n uint64) ([]byte, error)) {
		mux.HandleFunc("GET "+feedPath+pattern, func(w http.ResponseWriter, r *http.Request) {
			first, err1 := strconv.ParseUint("0"+r.PathValue("first"), 10, 64)
			n, err2 := strconv.ParseUint("0"+r.PathValue("count"), 10, 31)
			if err1 != nil || err2 != nil {
				http.Error(w, "the path has something other than a number", http.StatusBadRequest)
				return
			}
			body, err := answer(r, first, n)
			writeAnswer(w, body, err)
		})
	}
	mux.HandleFunc("GET "+feedPath+checkpointPath, func(w http.ResponseWriter, r *http.Request) {
		if a.indexing != nil {
			w.Header().Set(indexHeader, "kept")
		}
		body, err := a.Checkpoint(r.Context())
		writeAnswer(w, body, err)
	})
	route(chainIDPath, func(*http.Request, uint64, uint64) ([]byte, error) { return strconv.AppendUint(nil, a.id, 10), nil })
	route(publishedPath, func(r *http.Request, _, _ uint64) ([]byte, error) {
		if published, err := a.IsPublished(r.Context()); !published {
			return []byte("0"), err
		}
		return []byte("1"), nil
	})
	route("epochs/{first}/{count}", func(r *http.Request, first, n uint64) ([]byte, error) {
		hashes, err := a.EpochRoots(r.Context(), first, int(n))
		return history.AppendHashes(nil, hashes), err
	})
	route("headers/{first}/{count}", func(r *http.Request, first, n uint64) ([]byte, error) {
		hashes, err := a.HeaderHashes(r.Context(), first, int(min(n, history.EpochSize)))
		return history.AppendHashes(nil, hashes), err
	})
	route("items/{first}", func(r *http.Request, block, _ uint64) ([]byte, error) {
		build := func() ([]byte, error) {
			items, err := a.Items(r.Context(), block)
			return encodeItems(items), err
		}
		return a.door.laneOf(r).build(r.Context(), func() ([]byte, error) { return encoded.get(block, build) })
	})
	return mux
}

func writeAnswer(w http.ResponseWriter, body []byte, err error) {
	switch {
	case errors.Is(err, history.ErrBehind):
		http.Error(w, err.Error(), statusBehind)
	case errors.Is(err, errBusy):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body) // a bridge that has gone will ask again
	}
}

// An itemCache builds a block's items once for all the attesters, which read the same blocks at about the same time.
// It saves a node with four of them two thirds of its work. It holds at most 2 * cachedBlocks * maxCachedBytes.
type itemCache struct {
	mu     sync.Mutex
	blocks *recent.Map[uint64, func() ([]byte, error)]
}

const (
	cachedBlocks   = 64
	maxCachedBytes = 1 << 20
)

func (c *itemCache) get(block uint64, build func() ([]byte, error)) ([]byte, error) {
	c.mu.Lock()
	once, ok := c.blocks.Get(block)
	if !ok {
		once = sync.OnceValues(build)
		c.blocks.Put(block, once)
	}
	c.mu.Unlock()
	body, err := once()
	if err != nil || len(body) > maxCachedBytes {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.blocks.Delete(block)
	}
	return body, err
}

func serveVotes[Vote any](d door, cast func(context.Context, Vote) (uint64, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var v Vote
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxVote)).Decode(&v); err != nil {
			http.Error(w, "that is not a vote: "+err.Error(), http.StatusBadRequest)
			return
		}
		ctx, release := d.laneOf(r).hold(r.Context())
		defer release()
		switch size, err := cast(ctx, v); {
		case errors.Is(err, history.ErrConflict):
			http.Error(w, err.Error(), http.StatusConflict)
		case errors.Is(err, history.ErrBehind):
			http.Error(w, err.Error(), statusBehind)
		case err != nil:
			http.Error(w, err.Error(), http.StatusForbidden)
		default:
			fmt.Fprint(w, size)
		}
	}
}

// encodeItems writes one block's items, each as its key and its parts, with blobs in place.
func encodeItems(items []item.Item) []byte {
	size := 0
	for _, it := range items {
		for _, p := range it.Parts {
			size += 64 + len(p.Data)
			for _, blob := range p.Blobs {
				size += 4 + len(blob.Bytes())
			}
		}
	}
	b := make([]byte, 0, size)
	for _, it := range items {
		b = append(append(b, byte(it.Key.Kind)), it.Key.Name[:]...)
		b = binary.AppendUvarint(b, uint64(len(it.Parts)))
		for _, p := range it.Parts {
			b = binary.AppendUvarint(codec.AppendBytes(b, p.Data), uint64(len(p.Blobs)))
			for _, blob := range p.Blobs {
				b = codec.AppendBytes(b, blob.Bytes())
			}
		}
	}
	return b
}

// decodeItems copies what it keeps. A bridge holds the data for minutes, and the code, which is nearly as long, only until it is packed.
func decodeItems(block uint64, b []byte) ([]item.Item, error) {
	// Bounds on the counts keep a few bytes from costing much memory.
	const maxItems, maxPieces = item.MaxParts + 1, 1 << 16
	r, pieces := codec.NewReader(b), maxPieces
	var items []item.Item
	for r.Len() > 0 && len(items) < maxItems {
		it := item.Item{Key: item.Key{Kind: item.Kind(r.Byte()), Name: r.Hash()}, Block: block}
		it.Parts = make([]item.Part, r.Int(min(pieces, item.MaxParts)))
		pieces -= len(it.Parts)
		for i := range it.Parts {
			p := &it.Parts[i]
			p.Data = bytes.Clone(r.Bytes())
			for range r.Int(pieces) {
				p.Blobs = append(p.Blobs, item.NewBlob(bytes.Clone(r.Take(r.Int(item.MaxBlobSize)))))
				pieces--
			}
		}
		items = append(items, it)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("the items of block %d: %w", block, err)
	}
	return items, nil
}
