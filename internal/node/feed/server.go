// Package feed is the HTTP protocol by which a node that has a chain serves bridges and attesters. Nobody trusts what it carries.
package feed

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// feedPath begins the paths at which a node feeds bridges. It carries the feed's version.
const feedPath = "/feed/1/"

const checkpointPath, publishedPath, chainIDPath, blocksPath = "checkpoint", "published", "chain-id", "blocks"

// statusBehind answers a request for what is not final yet.
const statusBehind = http.StatusTooEarly

const (
	// holdVote is the longest that an attester waits for the next proposal. It is under the idle timeouts of usual proxies.
	holdVote = 20 * time.Second
	maxVote  = 64 << 10
)

// A Node has a chain, or a range of its blocks. What is not final there gives [history.ErrBehind]. It is safe for concurrent use.
type Node interface {
	history.Feed
	// Blocks returns those that the node has, or will have once they are final.
	Blocks(ctx context.Context) (blockset.Range, error)
	// Items returns a block's bundle, and then perhaps its locators.
	Items(ctx context.Context, block uint64) ([]item.Item, error)
	// Locators returns those with some names, of the first of some blocks and of all others before next. See [GatherLocators].
	Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) (locators []item.Item, next uint64, err error)
}

// Whole is what [Node.Blocks] gives for a node with all of a chain.
var Whole = blockset.Range{To: math.MaxUint64}

// Voting is the part of a node that gathers attesters' votes into checkpoints.
type Voting interface {
	// AskChainID returns the ID that the node wants its checkpoints signed for.
	AskChainID(ctx context.Context) (uint64, error)
	// IsPublished reports whether its attesters are known to have signed the chain.
	IsPublished(ctx context.Context) (bool, error)
	// Cast takes a vote, as [history.Tally.Cast] says.
	Cast(ctx context.Context, v history.Vote) (proposed uint64, err error)
}

// ErrUnconfirmed is from a node that may have been started on an old copy of its folder.
var ErrUnconfirmed = fmt.Errorf("%w: since the node's start, too few attesters have shown histories that its chain has, or one has shown a checkpoint that it lacks. "+
	"Start those that are down. If any is ahead, let the chain grow; if any refuses, restore a newer backup. A follower may just be executing its first blocks", history.ErrBehind)

// Config sets up a [Server].
type Config struct {
	Node Node
	// Voting and Index are nil if the node takes no votes, or keeps no index.
	Voting Voting
	Index  Index
	// Parts is nil for a chain whose bundles are always whole.
	Parts Parts
	// Attesters wait behind nobody else's requests.
	Attesters []ed25519.PublicKey
}

// A Server serves a node's feed. Nothing there can change the chain.
type Server struct {
	cfg   Config
	gate  gate
	built itemCache
}

// NewServer returns the server of a node. All of its handlers share its bounds.
func NewServer(cfg Config) *Server {
	return &Server{cfg, newGate(cfg.Attesters), itemCache{blocks: recent.New[uint64, func() ([]item.Item, error)](cachedBlocks)}}
}

// Handler returns a new mux with the feed's paths.
func (s *Server) Handler() *http.ServeMux {
	mux, a := http.NewServeMux(), s.cfg.Node
	s.routeIndex(mux)
	route := func(pattern string, answer func(r *http.Request, first, n uint64) ([]byte, error)) {
		mux.HandleFunc("GET "+feedPath+pattern, func(w http.ResponseWriter, r *http.Request) {
			first, err1 := strconv.ParseUint("0"+r.PathValue("first"), 10, 64)
			n, err2 := strconv.ParseUint("0"+r.PathValue("count"), 10, 31)
			if err1 != nil || err2 != nil {
				http.Error(w, "the path has something other than a number", http.StatusBadRequest)
				return
			}
			body, err := answer(r, first, n)
			s.answer(w, r, body, err)
		})
	}
	mux.HandleFunc("GET "+feedPath+checkpointPath, func(w http.ResponseWriter, r *http.Request) {
		if s.cfg.Index != nil {
			w.Header().Set(indexHeader, "kept")
		}
		body, err := a.Checkpoint(r.Context())
		s.answer(w, r, body, err)
	})
	if voting := s.cfg.Voting; voting != nil {
		mux.HandleFunc("POST "+feedPath+"votes", serveVotes(s.gate, voting.Cast))
		route(chainIDPath, func(r *http.Request, _, _ uint64) ([]byte, error) {
			id, err := voting.AskChainID(r.Context())
			return strconv.AppendUint(nil, id, 10), err
		})
		route(publishedPath, func(r *http.Request, _, _ uint64) ([]byte, error) {
			if published, err := voting.IsPublished(r.Context()); !published {
				return []byte("0"), err
			}
			return []byte("1"), nil
		})
	}
	if s.cfg.Parts != nil {
		mux.HandleFunc("GET "+feedPath+"parts/{block}", s.serveParts)
	}
	route(blocksPath, func(r *http.Request, _, _ uint64) ([]byte, error) {
		blocks, err := a.Blocks(r.Context())
		return fmt.Appendf(nil, "%d-%d", blocks.From, blocks.To-1), err
	})
	route("locators/{first}/{count}/{names}", s.locators)
	route("epochs/{first}/{count}", func(r *http.Request, first, n uint64) ([]byte, error) {
		hashes, err := a.EpochRoots(r.Context(), first, int(n))
		return history.AppendHashes(nil, hashes), err
	})
	route("headers/{first}/{count}", func(r *http.Request, first, n uint64) ([]byte, error) {
		hashes, err := a.HeaderHashes(r.Context(), first, int(min(n, history.EpochSize)))
		return history.AppendHashes(nil, hashes), err
	})
	route("items/{first}", func(r *http.Request, block, _ uint64) ([]byte, error) {
		return s.gate.laneOf(r).build(r.Context(), func() ([]byte, error) {
			items, err := s.items(r.Context(), block)
			return encodeItems(items, parseList(r.Header.Get(codeHeader))), err
		})
	})
	return mux
}

func (s *Server) items(ctx context.Context, block uint64) ([]item.Item, error) {
	build := func() ([]item.Item, error) { return s.cfg.Node.Items(ctx, block) }
	if len(s.cfg.Attesters) == 0 { // nobody will ask again
		return build()
	}
	return s.built.get(block, build)
}

var errBadPath = errors.New("the path is not one of the feed's")

func (s *Server) answer(w http.ResponseWriter, r *http.Request, body []byte, err error) {
	if err != nil {
		writeError(w, err)
		return
	}
	var out *outbox
	if len(body) > chunk { // to check a pass takes longer than to send less
		out = s.gate.laneOf(r).out
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	if err := out.send(w, body); errors.Is(err, errBusy) { // after any other error, the caller has gone, and will ask again
		writeError(w, err)
	}
}

func writeError(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, history.ErrBehind):
		http.Error(w, err.Error(), statusBehind)
	case errors.Is(err, errBadPath):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errBusy):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// An itemCache builds a block's items once for all the attesters, which read the same blocks at about the same time.
// It saves a node with four of them two thirds of its work. It holds at most 2 * cachedBlocks * maxCachedBytes.
type itemCache struct {
	mu     sync.Mutex
	blocks *recent.Map[uint64, func() ([]item.Item, error)]
}

const (
	cachedBlocks   = 64
	maxCachedBytes = 1 << 20
)

func (c *itemCache) get(block uint64, build func() ([]item.Item, error)) ([]item.Item, error) {
	c.mu.Lock()
	once, ok := c.blocks.Get(block)
	if !ok {
		once = sync.OnceValues(build)
		c.blocks.Put(block, once)
	}
	c.mu.Unlock()
	items, err := once()
	size := 0
	for _, it := range items {
		size += item.Size(it.Parts)
	}
	if err != nil || size > maxCachedBytes {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.blocks.Delete(block)
	}
	return items, err
}

func serveVotes[Vote any](d gate, cast func(context.Context, Vote) (uint64, error)) http.HandlerFunc {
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
