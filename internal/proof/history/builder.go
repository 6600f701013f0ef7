package history

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
)

// A Feed supplies history to [Log.Pull], which trusts none of it.
// A [Builder] and a [Log] are feeds. Callers do not change the results.
type Feed interface {
	// Checkpoint returns the newest signed checkpoint.
	Checkpoint(ctx context.Context) ([]byte, error)
	// EpochRoots returns the roots of count closed epochs, starting at epoch first.
	EpochRoots(ctx context.Context, first uint64, count int) ([][32]byte, error)
	// HeaderHashes returns the hashes of count headers that the newest
	// checkpoint covers, starting at block first. All lie in one epoch.
	HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error)
}

// A Builder is the attesters' side of history. It keeps every header hash, and
// signs checkpoints. It is safe for concurrent use.
type Builder struct {
	chainID uint64
	keys    []ed25519.PrivateKey

	mu      sync.Mutex
	headers [][32]byte
	view    view        // without a closed epoch
	signed  *checkpoint // nil after an Append
	// closed is the last closed epoch that [Builder.Header] has needed.
	closed       epoch
	closedNumber uint64
}

// NewBuilder returns an empty history. It takes at most 16 attesters, of whom
// the least quorum signs; with none, checkpoints serve only as pins.
func NewBuilder(chainID uint64, attesters []ed25519.PrivateKey) *Builder {
	if len(attesters) > maxAttesters {
		panic("history: too many attesters")
	}
	return &Builder{chainID: chainID, keys: attesters}
}

// Append adds the hashes of the next headers, starting with block 0. They are final.
func (b *Builder) Append(headers ...[32]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.headers = append(b.headers, headers...)
	for i := range headers {
		b.signed = nil
		if b.view.open = b.view.open.grow(headers[i : i+1]); b.view.open.closed() {
			b.view = view{roots: b.view.roots.grow(b.view.open.root())}
		}
	}
}

// Size returns the number of headers.
func (b *Builder) Size() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return uint64(len(b.headers))
}

func (b *Builder) quorum() int { return min(MinQuorum(len(b.keys)), len(b.keys)) }

func (b *Builder) sign() *checkpoint {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.signed == nil && len(b.headers) > 0 {
		c := &checkpoint{size: b.view.size()}
		for _, n := range peaks(c.size) {
			c.peaks = append(c.peaks, b.view.at(n))
		}
		for i, key := range b.keys[:b.quorum()] {
			c.signers |= 1 << i
			c.signatures = append(c.signatures, ed25519.Sign(key, c.text(b.chainID))...)
		}
		b.signed = c
	}
	return b.signed
}

// prefix returns the unsigned checkpoint of the first size headers, if there are so many, and any.
func (b *Builder) prefix(size uint64) (*checkpoint, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if size == 0 || size > b.view.size() {
		return nil, false
	}
	c, last := &checkpoint{size: size}, b.view.open
	if size/EpochSize < b.view.roots.leaves {
		last = epoch{}.grow(b.headers[size&^(EpochSize-1) : size])
	}
	for _, n := range peaks(size) {
		if n.height >= epochHeight {
			c.peaks = append(c.peaks, b.view.at(n))
		} else {
			c.peaks = append(c.peaks, last.at(n))
		}
	}
	return c, true
}

// Header returns a header as a client would have it, under the newest checkpoint. The block must have been appended.
func (b *Builder) Header(block uint64) Proven {
	cp := b.sign()
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.view.open
	if number := block / EpochSize; number < b.view.roots.leaves {
		if e = b.closed; len(e.headers) == 0 || b.closedNumber != number {
			e = epoch{}.grow(b.headers[number*EpochSize:][:EpochSize])
			b.closed, b.closedNumber = e, number
		}
	}
	p := Proven{number: block, hash: b.headers[block], under: cp, chainID: b.chainID}
	for height := range peakOver(block, cp.size).height {
		if n := sibling(block, height); height < epochHeight {
			p.path = append(p.path, e.at(n))
		} else {
			p.path = append(p.path, b.view.at(n))
		}
	}
	return p
}

// Root returns a root file that pins the history so far, which must not be
// empty. The caller fills in Hosts and Bootstrap.
func (b *Builder) Root(shardBits uint8) *Root {
	r := &Root{ChainID: b.chainID, ShardBits: shardBits, quorum: b.quorum(), pin: b.sign()}
	for _, key := range b.keys {
		r.attesters = append(r.attesters, key.Public().(ed25519.PublicKey))
	}
	return r
}

// Checkpoint implements [Feed].
func (b *Builder) Checkpoint(context.Context) ([]byte, error) {
	c := b.sign()
	if c == nil {
		return nil, fmt.Errorf("%w: no block is final yet", ErrBehind)
	}
	return c.marshal(), nil
}

// EpochRoots implements [Feed].
func (b *Builder) EpochRoots(_ context.Context, first uint64, count int) ([][32]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.view.epochRoots(first, count)
}

// HeaderHashes implements [Feed].
func (b *Builder) HeaderHashes(_ context.Context, first uint64, count int) ([][32]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return cut(b.headers, first, count)
}

// within checks that a list of the given length has count elements from first on.
func within(first uint64, count int, length uint64) error {
	if count < 0 || first > length || uint64(count) > length-first {
		return fmt.Errorf("%w: asked for %d hashes from number %d, of %d", ErrBehind, count, first, length)
	}
	return nil
}
