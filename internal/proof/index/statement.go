package index

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Statement is what attesters sign about a table.
type Statement struct {
	Table
	// LastHash is the hash of the table's last block, and Root that of its tree of rows.
	LastHash, Root [32]byte
}

// Text returns the bytes that are signed. The first line sets them apart from a checkpoint's.
func (s Statement) Text(chainID uint64) []byte {
	text := base64.StdEncoding.EncodeToString
	return fmt.Appendf(nil, "tracewell/index/%d\n%d\n%d\n%s\n%s\n", chainID, s.First(), s.Last(), text(s.LastHash[:]), text(s.Root[:]))
}

// Signatures are those of some attesters on one [Statement].
type Signatures struct {
	// Signers has bit i set if the root file's attester i has signed.
	Signers uint16
	// Bytes has the Ed25519 signatures in that order.
	Bytes []byte
}

// Sign returns the signatures of the first attesters on a statement, for one who has all their keys.
func (s Statement) Sign(chainID uint64, keys ...ed25519.PrivateKey) (out Signatures) {
	for i, key := range keys {
		out = Signatures{out.Signers | 1<<i, append(out.Bytes, ed25519.Sign(key, s.Text(chainID))...)}
	}
	return out
}

// Trust says whose statements count. The zero Trust has no attesters.
type Trust struct {
	chainID uint64
	anchor  *history.Anchor
	passed  *passedSeals
}

// keptSeals is twice the tables that one search of a whole chain asks.
const keptSeals = 256

// passedSeals has the digests of the last statements whose signatures were right, each with those signatures.
// All pages and rows of a table repeat one seal.
type passedSeals struct {
	mu      sync.Mutex
	digests *recent.Map[[32]byte, struct{}]
}

func (p *passedSeals) has(digest [32]byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, ok := p.digests.Get(digest)
	return ok
}

func (p *passedSeals) add(digest [32]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.digests.Put(digest, struct{}{})
}

// TrustOf returns the trust in a root file's attesters.
func TrustOf(root *history.Root) Trust {
	if !root.Anchor().Advances() {
		return Trust{}
	}
	return Trust{root.ChainID, new(root.Anchor()), &passedSeals{digests: recent.New[[32]byte, struct{}](keptSeals)}}
}

// HasAttesters reports whether any table can be proved.
func (t Trust) HasAttesters() bool { return t.anchor != nil }

// ErrNoAttesters means that no table can be proved under a root file. Nobody has lied.
var ErrNoAttesters = errors.New("the root file names no attesters, so the index cannot be proved")

// ErrNone means that a node keeps no index.
var ErrNone = errors.New("the node keeps no index")

// A seal is the start of every page and row: all of a signed statement that cannot be computed.
type seal struct {
	Signatures
	lastHash [32]byte
}

func (s seal) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(s.Signers))
	return append(append(b, s.Bytes...), s.lastHash[:]...)
}

func readSeal(r *codec.Reader) seal {
	signers := uint16(r.Int(math.MaxUint16))
	return seal{Signatures{signers, r.Take(bits.OnesCount16(signers) * ed25519.SignatureSize)}, r.Hash()}
}

func (t Trust) check(table Table, s seal, root Node) error {
	if !t.HasAttesters() {
		return ErrNoAttesters
	}
	text := Statement{table, s.lastHash, root.Hash}.Text(t.chainID)
	digest := sha256.Sum256(append(s.append(nil), text...))
	if t.passed.has(digest) {
		return nil
	}
	if err := t.anchor.CheckQuorum(text, s.Signers, s.Bytes); err != nil {
		return invalid(table, err)
	}
	t.passed.add(digest)
	return nil
}

func invalid(what any, err error) error { return fmt.Errorf("%w: %v: %w", item.ErrInvalid, what, err) }

// unreadable is the error for a malformed row that a quorum has signed. Its sender has not lied.
func unreadable(t Table, err error) error {
	return fmt.Errorf("%w: the attesters signed a row of the %v that this program cannot read: %w", item.ErrUnsupported, t, err)
}

// Unsigned returns as much of an item's data as all valid copies share. Those of a page can differ in their signers.
func Unsigned(key item.Key, data []byte) []byte {
	if key.Kind != item.Page {
		return data
	}
	r := codec.NewReader(data)
	readSeal(r)
	return data[len(data)-r.Len():]
}

// ChainID returns the chain that statements are signed for.
func (t Trust) ChainID() uint64 { return t.chainID }
