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

// A tally or a listing comes from a peer's index, so it may include items that
// the peer can no longer read or prove. A storage challenge is stricter. For
// each item, the peer must read all of it and its blobs, prove its header, and
// hash it with the asker's nonce.

const (
	// A [ChallengeSet] ends with the block that brings it to setItems items, or
	// setBytes bytes. A reply ends at replySets times either.
	setItems, setBytes = 1024, replySize
	replySets          = 4
	maxTags            = replySets*setItems + maxEntries
	// challengeTimeout bounds all the calls for one set, which a peer could
	// otherwise answer a block at a time.
	challengeTimeout = 6 * callTimeout
)

// ErrChallengeFailed means that a peer lacks an item of a storage challenge, or
// cannot read or prove it.
var ErrChallengeFailed = errors.New("peer does not show an item")

// A nonce is [noncePrefix], the ID of the challenged peer, and random bytes.
// Other peers refuse it, so a peer that lacks the items cannot forward the
// challenge to a real holder.
type nonce [32]byte

const noncePrefix = "show to:"

// to returns a nonce for one peer, with the random part of n.
func (n nonce) to(peer transport.ID) nonce {
	binary.BigEndian.PutUint64(n[copy(n[:], noncePrefix):], uint64(peer))
	return n
}

func (n nonce) isFor(peer transport.ID) bool {
	return n == n.to(peer)
}

// An itemTag proves possession of one item. name is the low half of the key's
// digest, and hash covers the nonce and the item's contents.
type itemTag struct{ name, hash uint32 }

func (n nonce) tag(rec *item.Record) itemTag {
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
	return itemTag{uint32(store.Digest(rec.Key)), binary.BigEndian.Uint32(h.Sum(nil))}
}

// A challenge asks for the tags of a section's items.
type challenge struct {
	Section
	nonce nonce
	grain item.Grain
}

func (c challenge) append(b []byte) []byte {
	return appendGrain(append(appendSection(append(b, byte(TypeChallenge)), c.Section), c.nonce[:]...), c.grain)
}

func parseChallenge(body []byte) (challenge, error) {
	r := wire.OpenRequest(body, TypeChallenge)
	c := challenge{Section: readSection(r), nonce: r.Hash()}
	c.grain = readGrain(r, c.Shard)
	return c, r.Finish()
}

// A challengeResponse has the tags of the items that a peer has just read and
// proved. It covers the challenge's blocks up to below.
type challengeResponse struct {
	below uint64
	tags  []itemTag
}

func (s challengeResponse) append(b []byte, c challenge) []byte {
	b = binary.AppendUvarint(b, s.below-c.Blocks.From)
	for _, m := range s.tags {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, m.name), m.hash)
	}
	return b
}

func parseChallengeResponse(body []byte, c challenge) (challengeResponse, error) {
	r := codec.NewReader(body)
	s := challengeResponse{below: readAfter(r, c.Blocks.From)}
	if s.below == c.Blocks.From || s.below > c.Blocks.To {
		r.Fail("a showing covers no block, or too many")
	}
	for range r.Len() / 8 {
		s.tags = append(s.tags, itemTag{r.Uint32(), r.Uint32()})
	}
	return s, r.Finish()
}

// answerChallenge returns a tag for each item of the section that this peer can
// read and prove. As a side effect, the peer finds any damaged items and
// missing header hashes, and then repairs them.
func (s *Server) answerChallenge(c challenge) transport.Response {
	groups, ok := s.groups(c.grain)
	if !ok {
		return transport.Response{}
	}
	entries, err := groups.List(c.Shard, c.Kind, c.Blocks, replySets*setItems)
	if err != nil {
		return transport.Response{}
	}
	shown, read := challengeResponse{below: c.Blocks.To}, 0
	if len(entries) >= replySets*setItems {
		shown.below = entries[len(entries)-1].Block + 1
	}
	for i, e := range entries {
		if read >= replySets*setBytes && e.Block != entries[i-1].Block {
			shown.below = e.Block
			break
		}
		// What cannot be read is left out.
		_ = s.store.View(e.Key, store.Want{To: item.MaxParts, Sized: item.MaxParts}, func(rec *item.Record, sizes []int) {
			for _, size := range sizes {
				read += size
			}
			if _, err := s.log.Complete(rec.Block, rec.Stub); err == nil {
				shown.tags = append(shown.tags, c.nonce.tag(rec))
			}
		})
	}
	return transport.Response{Body: shown.append(nil, c), Class: transport.Urgent}
}

// A ChallengeSet is a run of this peer's items, which other peers must prove
// that they hold.
type ChallengeSet struct {
	challenge
	// Contents sums up the items.
	Contents Contents
	items    []challengedItem // in order of block
	// hashes has, for each challenged peer, the expected hash of each item.
	hashes map[transport.ID][]uint32
	// missing says that this peer cannot read the items, and so can check only
	// the names in their tags.
	missing bool
}

type challengedItem struct {
	block uint64
	name  uint32
}

func newChallengeSet(shard item.Shard, kind item.Kind, unread bool) *ChallengeSet {
	p := &ChallengeSet{challenge: challenge{Section: Section{Shard: shard, Kind: kind}}, hashes: map[transport.ID][]uint32{}, missing: unread}
	rand.Read(p.nonce[:])
	return p
}

func (p *ChallengeSet) add(block, digest uint64) {
	p.items, p.Blocks.To = append(p.items, challengedItem{block, uint32(digest)}), block+1
	p.Contents = p.Contents.Plus(contentsOfOne(p.Kind, digest))
}

// expectedTag returns the tag that a peer must give for the i-th item.
func (p *ChallengeSet) expectedTag(i int, peer transport.ID) itemTag {
	if p.missing {
		return itemTag{name: p.items[i].name}
	}
	return itemTag{p.items[i].name, p.hashes[peer][i]}
}

func contentsOfOne(kind item.Kind, digest uint64) (c Contents) {
	c[slices.Index(Kinds[:], kind)] = Tally{Count: 1, Digest: digest}
	return c
}

// MissingContents sums up the items that d names. Their sizes are not known.
func MissingContents(d store.MissingData) (c Contents) {
	for _, m := range d.Items {
		c = c.Plus(contentsOfOne(m.Kind, m.Digest))
	}
	return c
}

// ChallengeSets yields the sets with which to challenge peers about a shard:
// all the items that the store can read, and then the unreadable ones. It
// leaves out an item that turns out to be damaged, so the caller must check
// that the sets add up to what it expects.
func ChallengeSets(st StoreView, shard item.Shard, unread []store.MissingItem, peers []transport.ID) iter.Seq2[*ChallengeSet, error] {
	return func(yield func(*ChallengeSet, error) bool) {
		for _, kind := range Kinds {
			for rest := store.All; ; {
				entries, err := st.List(shard, kind, rest, setItems)
				if err != nil {
					yield(nil, err)
					return
				} else if len(entries) == 0 {
					break
				}
				set := readChallengeSet(st, shard, entries, peers)
				if rest.From = set.Blocks.To; !yield(set, nil) {
					return
				}
			}
		}
		for _, kind := range Kinds {
			missing := slices.DeleteFunc(slices.Clone(unread), func(m store.MissingItem) bool { return m.Kind != kind })
			slices.SortFunc(missing, func(a, b store.MissingItem) int { return cmp.Compare(a.Block, b.Block) })
			for run := range slices.Chunk(missing, setItems) {
				set := newChallengeSet(shard, kind, true)
				for _, m := range run {
					set.add(m.Block, m.Digest)
				}
				if !yield(set, nil) {
					return
				}
			}
		}
	}
}

// MissingDataOf finds a shard's record in the result of
// [store.Groups.MissingData]. The record is empty if nothing is missing.
func MissingDataOf(missing []store.MissingData, shard item.Shard) store.MissingData {
	if i, ok := slices.BinarySearchFunc(missing, shard, func(d store.MissingData, s item.Shard) int { return cmp.Compare(d.Shard, s) }); ok {
		return missing[i]
	}
	return store.MissingData{Shard: shard}
}

// readChallengeSet reads about setBytes from the start of entries, which are of
// one kind, and computes the tags that each peer must give.
func readChallengeSet(st StoreView, shard item.Shard, entries []store.Entry, peers []transport.ID) *ChallengeSet {
	set, size := newChallengeSet(shard, entries[0].Key.Kind, false), 0
	want := store.Want{To: item.MaxParts, Skip: func(item.BlobHash) bool { return true }}
	for _, e := range entries {
		if size >= setBytes && e.Block >= set.Blocks.To {
			break
		}
		size, set.Blocks.To = size+e.Size, e.Block+1
		// The store records what it cannot read as missing.
		_ = st.View(e.Key, want, func(rec *item.Record, _ []int) {
			set.add(e.Block, store.Digest(e.Key))
			for _, peer := range peers {
				set.hashes[peer] = append(set.hashes[peer], set.nonce.to(peer).tag(rec).hash)
			}
		})
	}
	return set
}

// Challenge returns nil if the peer gives the right tag for every item of a set
// that was made for it, and [ErrChallengeFailed] if it leaves one out.
func (r Remote) Challenge(ctx context.Context, p *ChallengeSet) error {
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	c := challenge{p.Section, p.nonce.to(r.Peer.ID), r.Grain}
	for next := 0; next < len(p.items); {
		c.Blocks.From = p.items[next].block
		body, err := r.call(ctx, transport.Ask{Body: c.append(nil), Limit: binary.MaxVarintLen64 + 8*maxTags})
		if err != nil {
			return err
		}
		s, err := parseChallengeResponse(body, c)
		if err != nil {
			return err
		}
		shown := make(map[itemTag]bool, len(s.tags))
		for _, m := range s.tags {
			if p.missing {
				m.hash = 0
			}
			shown[m] = true
		}
		for ; next < len(p.items) && p.items[next].block < s.below; next++ {
			if !shown[p.expectedTag(next, r.Peer.ID)] {
				return fmt.Errorf("%w of block %d", ErrChallengeFailed, p.items[next].block)
			}
		}
	}
	return nil
}
