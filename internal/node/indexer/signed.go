package indexer

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

// Signed is an index with the attesters' signatures, from which pages are made. It is safe for concurrent use.
//
// Each attester has one file of signatures, in the order of a [Vote]. The files are never synced: each
// signature is checked again before it goes into a page, and an attester sends again whatever is lost.
type Signed struct {
	*Builder
	fs        disk.FS
	chainID   uint64
	attesters []ed25519.PublicKey

	mu sync.Mutex
	// counted has, for each attester, the number of first blocks whose tables its file covers.
	counted []uint64
}

// OpenSigned is [Open] for a node, given its attesters in the root file's order.
func OpenSigned(fsys disk.FS, chainID uint64, attesters []ed25519.PublicKey) (*Signed, error) {
	b, err := Open(fsys)
	if err != nil {
		return nil, err
	}
	return withSignatures(b, fsys, chainID, attesters), nil
}

// Inspect opens a finished index only to read its pages, which the caller must verify.
func Inspect(fsys disk.FS, chainID uint64, attesters []ed25519.PublicKey) (*Signed, error) {
	files, err := indexdisk.Inspect(fsys)
	if err != nil {
		return nil, err
	}
	b := &Builder{files: files}
	b.proved.Store(files.Size())
	return withSignatures(b, fsys, chainID, attesters), nil
}

func withSignatures(b *Builder, fsys disk.FS, chainID uint64, attesters []ed25519.PublicKey) *Signed {
	s := &Signed{Builder: b, fs: fsys, chainID: chainID, attesters: attesters}
	for i := range attesters {
		size, _ := fsys.Size(s.file(i)) // after an error, the attester sends all again
		blocks := sort.Search(int(size/ed25519.SignatureSize), func(n int) bool { return offsetOf(uint64(n)+1) > size })
		s.counted = append(s.counted, uint64(blocks))
	}
	return s
}

func (s *Signed) file(attester int) string {
	return fmt.Sprintf("%s%x.signatures", indexdisk.FilePrefix, []byte(s.attesters[attester][:8]))
}

// offsetOf returns where the signatures on the tables that a block ends begin.
func offsetOf(block uint64) int64 { return int64(index.TableCount(block)) * ed25519.SignatureSize }

func offsetOfTable(t index.Table) int64 {
	return offsetOf(t.Last()) + int64(t.Level)*ed25519.SignatureSize
}

func (s *Signed) counts() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.counted)
}

// SignedSize returns the number of first blocks whose tables a quorum has signed.
func (s *Signed) SignedSize() uint64 {
	counts := s.counts()
	slices.Sort(counts)
	return min(counts[len(counts)-history.MinQuorum(len(counts))], s.Size())
}

// Count keeps a vote's signatures as far as the index is built, and returns the block from which that attester should sign next.
// It gives [history.ErrInvalid] for a stranger, and [history.ErrConflict] for a signature on another table.
func (s *Signed) Count(v Vote) (next uint64, err error) {
	i := slices.IndexFunc(s.attesters, func(key ed25519.PublicKey) bool { return key.Equal(v.Attester) })
	switch {
	case i < 0:
		return 0, fmt.Errorf("%w: %#.32x is not one of this chain's attesters", history.ErrInvalid, []byte(v.Attester))
	case v.From > v.To || v.To > index.MaxBlocks || int64(len(v.Signatures)) != offsetOf(v.To)-offsetOf(v.From):
		return 0, fmt.Errorf("%w: not one signature for each table", history.ErrInvalid)
	}
	from, to := s.counts()[i], min(v.To, s.Size())
	if from < v.From || from >= to {
		return from, nil
	}
	signatures := v.Signatures[offsetOf(from)-offsetOf(v.From) : offsetOf(to)-offsetOf(v.From)]
	for block := from; block < to; block++ {
		for t := range index.Ending(block) {
			statement, err := s.statement(t)
			if err != nil {
				return 0, err
			}
			if !ed25519.Verify(v.Attester, statement.Text(s.chainID), signatures[offsetOfTable(t)-offsetOf(from):][:ed25519.SignatureSize]) {
				return 0, fmt.Errorf("%w: the signature is not on this node's %v", history.ErrConflict, t)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counted[i] == from {
		if err := s.fs.WriteAt(s.file(i), signatures, offsetOf(from)); err != nil {
			if !errors.Is(err, disk.ErrFull) && disk.IgnoreMissing(s.fs.Remove(s.file(i))) == nil {
				s.counted[i] = 0
			}
			return 0, err
		}
		s.counted[i] = to
	}
	return s.counted[i], nil
}

// SignWith signs all that is built, for one who has the attesters' keys.
func (s *Signed) SignWith(keys []ed25519.PrivateKey) error {
	for _, key := range keys[:history.MinQuorum(len(keys))] {
		next, err := s.Count(Vote{Attester: key.Public().(ed25519.PublicKey)})
		for err == nil && next < s.Size() {
			var v Vote
			if v, err = s.Sign(s.chainID, key, next); err == nil {
				next, err = s.Count(v)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Page returns a page with a quorum's signatures. It gives [history.ErrBehind] until there are enough.
func (s *Signed) Page(id index.PageID) (item.Item, error) {
	statement, err := s.statement(id.Table)
	if err != nil {
		return item.Item{}, err
	}
	var seal index.Signatures
	text, signature := statement.Text(s.chainID), make([]byte, ed25519.SignatureSize)
	for i, count := range s.counts() {
		if count <= id.Last() {
			continue
		}
		if s.fs.ReadAt(s.file(i), signature, offsetOfTable(id.Table)) != nil || !ed25519.Verify(s.attesters[i], text, signature) {
			s.uncount(i, id.Last())
			continue
		}
		seal = index.Signatures{Signers: seal.Signers | 1<<i, Bytes: append(seal.Bytes, signature...)}
		if len(seal.Bytes) == history.MinQuorum(len(s.attesters))*ed25519.SignatureSize {
			page, err := s.files.Page(id, seal)
			return page, s.noteDamage(id.Table, err)
		}
	}
	return item.Item{}, fmt.Errorf("%w: too few attesters have signed the %v", history.ErrBehind, id.Table)
}

// uncount has an attester sign again from a block on.
func (s *Signed) uncount(attester int, block uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counted[attester] = min(s.counted[attester], block)
}
