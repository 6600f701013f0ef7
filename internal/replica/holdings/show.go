package holdings

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A tally or a listing comes from a peer's index, and includes items that it can no longer read or prove.
// To show an item, it must read all of it and its blobs, prove its header, and hash it with the asker's nonce.

const (
	// A page ends with the block that brings it to so many items, or bytes. A reply ends at four times either.
	pageItems, pageBytes = 1024, replySize
	replyPages           = 4
	// pageTime bounds the calls for one page, which a peer could otherwise answer a block at a time.
	pageTime = 6 * callTimeout
)

// ErrUnshown means that a peer cannot read or prove an item that it was asked to show, or lacks it.
var ErrUnshown = errors.New("peer does not show an item")

// A nonce names the peer that is to show, after [addressed], and the rest is random. Other peers refuse it, so one
// that lacks the items cannot have a holder make its marks.
type nonce [32]byte

const addressed = "show to:"

// to returns a nonce for one peer, with the random part of n.
func (n nonce) to(peer transport.ID) nonce {
	binary.BigEndian.PutUint64(n[copy(n[:], addressed):], uint64(peer))
	return n
}

func (n nonce) isFor(peer transport.ID) bool {
	return n == n.to(peer)
}

// A mark stands for an item in one showing. The name is the low half of its key's digest.
type mark struct{ name, hash uint32 }

func (n nonce) mark(rec *item.Record) mark {
	h := sha256.New()
	head := wire.AppendKey(n[:], rec.Key)
	for _, part := range rec.Parts {
		part.Data = index.Unsigned(rec.Key, part.Data)
		head = binary.AppendUvarint(binary.AppendUvarint(head, uint64(len(part.Data))), uint64(len(part.Blobs)))
		for _, blob := range part.Blobs {
			head = append(head, blob.Hash[:]...)
		}
		h.Write(head)
		h.Write(part.Data)
		head = head[:0]
	}
	return mark{uint32(store.Digest(rec.Key)), binary.BigEndian.Uint32(h.Sum(nil))}
}

// A challenge asks for the marks of a section's items.
type challenge struct {
	Section
	nonce nonce
	grain item.Grain
}

func (c challenge) append(b []byte) []byte {
	return appendGrain(append(appendSection(append(b, byte(TypeShow)), c.Section), c.nonce[:]...), c.grain)
}

func parseChallenge(body []byte) (challenge, error) {
	r := wire.OpenRequest(body, TypeShow)
	c := challenge{Section: readSection(r), nonce: r.Hash()}
	c.grain = readGrain(r, c.Shard)
	return c, r.Finish()
}

// A showing has the marks of the items that a peer has just read and proved, in the blocks of a challenge that are under a number.
type showing struct {
	below uint64
	marks []mark
}

func (s showing) append(b []byte, c challenge) []byte {
	b = binary.AppendUvarint(b, s.below-c.Blocks.From)
	for _, m := range s.marks {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, m.name), m.hash)
	}
	return b
}

func parseShowing(body []byte, c challenge) (showing, error) {
	r := codec.NewReader(body)
	s := showing{below: readAfter(r, c.Blocks.From)}
	if s.below == c.Blocks.From || s.below > c.Blocks.To {
		r.Fail("a showing covers no block, or too many")
	}
	for range r.Len() / 8 {
		s.marks = append(s.marks, mark{r.Uint32(), r.Uint32()})
	}
	return s, r.Finish()
}

// show answers a challenge. Reading finds damage, and proving finds hashes that are missing, so the peer then mends both.
func (s *Server) show(c challenge) transport.Response {
	groups, ok := s.groups(c.grain)
	if !ok {
		return transport.Response{}
	}
	var shown showing
	if groups.ViewList(c.Shard, c.Kind, c.Blocks, replyPages*pageItems, func(entries []store.Listed) { shown = s.showingOf(c, entries) }) != nil {
		return transport.Response{}
	}
	return transport.Response{Body: shown.append(nil, c), Class: transport.Urgent}
}

func (s *Server) showingOf(c challenge, entries []store.Listed) showing {
	shown, read, code := showing{below: c.Blocks.To}, 0, codeRead{}
	if len(entries) >= replyPages*pageItems {
		shown.below = entries[len(entries)-1].Block + 1
	}
	for i, e := range entries {
		if read >= replyPages*pageBytes && e.Block != entries[i-1].Block {
			shown.below = e.Block
			break
		}
		shard := s.store.Sharding().Of(e.Key)
		// What cannot be read is left out.
		_ = e.View(code.of(shard), func(rec *item.Record, sizes []int) {
			code.note(shard, rec)
			for _, size := range sizes {
				read += size
			}
			if _, err := s.log.Complete(rec.Block, rec.Stub); err == nil {
				shown.marks = append(shown.marks, c.nonce.mark(rec))
			}
		})
	}
	return shown
}

// A Page is a run of this peer's items, for others to show.
type Page struct {
	challenge
	// Contents sums them up.
	Contents Contents
	items    []wanted // in order of block
	// hashes has those of the items' marks, for each peer that is to show them.
	hashes map[transport.ID][]uint32
	// unread says that this peer cannot read them, and so knows only their names.
	unread bool
}

type wanted struct {
	block uint64
	name  uint32
}

func newPage(shard item.Shard, kind item.Kind, unread bool) *Page {
	p := &Page{challenge: challenge{Section: Section{Shard: shard, Kind: kind}}, hashes: map[transport.ID][]uint32{}, unread: unread}
	rand.Read(p.nonce[:])
	return p
}

func (p *Page) add(block, digest uint64) {
	p.items, p.Blocks.To = append(p.items, wanted{block, uint32(digest)}), block+1
	p.Contents = p.Contents.Plus(one(p.Kind, digest))
}

// mark returns the one that a peer must give for the i-th item.
func (p *Page) mark(i int, peer transport.ID) mark {
	if p.unread {
		return mark{name: p.items[i].name}
	}
	return mark{p.items[i].name, p.hashes[peer][i]}
}

func one(kind item.Kind, digest uint64) (c Contents) {
	c[slices.Index(Kinds[:], kind)] = Tally{Count: 1, Digest: digest}
	return c
}

// Unread sums up the items that a suspected loss names. Their sizes are not known.
func Unread(d store.SuspectedLoss) (c Contents) {
	for _, m := range d.Items {
		c = c.Plus(one(m.Kind, m.Digest))
	}
	return c
}

// Pages yields, for some peers to show, all that a store can read of a shard, and then some that it cannot. It leaves
// out an item that proves to be damaged, so the caller must check that they add up to what it expects.
func Pages(st Stock, shard item.Shard, unread []store.Missing, peers []transport.ID) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		for _, kind := range Kinds {
			for rest := store.All; ; {
				entries, err := st.List(shard, kind, rest, pageItems)
				if err != nil {
					yield(nil, err)
					return
				} else if len(entries) == 0 {
					break
				}
				page := readPage(st, shard, entries, peers)
				if rest.From = page.Blocks.To; !yield(page, nil) {
					return
				}
			}
		}
		for _, kind := range Kinds {
			missing := slices.DeleteFunc(slices.Clone(unread), func(m store.Missing) bool { return m.Kind != kind })
			slices.SortFunc(missing, func(a, b store.Missing) int { return cmp.Compare(a.Block, b.Block) })
			for run := range slices.Chunk(missing, pageItems) {
				page := newPage(shard, kind, true)
				for _, m := range run {
					page.add(m.Block, m.Digest)
				}
				if !yield(page, nil) {
					return
				}
			}
		}
	}
}

// SuspectedLossOf returns a shard's among [store.Store.SuspectedLosses], or an empty one.
func SuspectedLossOf(suspectedLosses []store.SuspectedLoss, shard item.Shard) store.SuspectedLoss {
	if i, ok := slices.BinarySearchFunc(suspectedLosses, shard, func(d store.SuspectedLoss, s item.Shard) int { return cmp.Compare(d.Shard, s) }); ok {
		return suspectedLosses[i]
	}
	return store.SuspectedLoss{Shard: shard}
}

// readPage returns a page of the first of some entries, which are of one kind.
func readPage(st Stock, shard item.Shard, entries []store.Entry, peers []transport.ID) *Page {
	page, size := newPage(shard, entries[0].Key.Kind, false), 0
	want := store.Want{To: item.MaxParts, Skip: func(item.BlobHash) bool { return true }}
	for _, e := range entries {
		if size >= pageBytes && e.Block >= page.Blocks.To {
			break
		}
		size, page.Blocks.To = size+e.Size, e.Block+1
		// The store puts what it cannot read among its suspected losses.
		_ = st.View(e.Key, want, func(rec *item.Record, _ []int) {
			page.add(e.Block, store.Digest(e.Key))
			for _, peer := range peers {
				page.hashes[peer] = append(page.hashes[peer], page.nonce.to(peer).mark(rec).hash)
			}
		})
	}
	return page
}

// Show returns nil if the peer shows every item of a page that was made for it, and [ErrUnshown] if it leaves one out.
func (r Remote) Show(ctx context.Context, p *Page) error {
	ctx, cancel := context.WithTimeout(ctx, pageTime)
	defer cancel()
	c := challenge{p.Section, p.nonce.to(r.Peer.ID), r.Grain}
	maxMarks := replyPages*pageItems + maxEntries(p.Kind, r.Sharding.At(r.Grain))
	for next := 0; next < len(p.items); {
		c.Blocks.From = p.items[next].block
		body, err := r.call(ctx, transport.Ask{Body: c.append(nil), Limit: binary.MaxVarintLen64 + 8*maxMarks})
		if err != nil {
			return err
		}
		s, err := parseShowing(body, c)
		if err != nil {
			return err
		}
		shown := make(map[mark]bool, len(s.marks))
		for _, m := range s.marks {
			if p.unread {
				m.hash = 0
			}
			shown[m] = true
		}
		for ; next < len(p.items) && p.items[next].block < s.below; next++ {
			if !shown[p.mark(next, r.Peer.ID)] {
				return fmt.Errorf("%w of block %d", ErrUnshown, p.items[next].block)
			}
		}
	}
	return nil
}
