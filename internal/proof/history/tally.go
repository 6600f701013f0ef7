package history

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
)

// A Tally is a [Builder] whose attesters keep their own keys. Their signatures
// count only together if they are on one size, so it proposes a size, and keeps
// to that until a quorum has signed, or an attester shows that it is past it. It is safe for concurrent use.
type Tally struct {
	builder *Builder
	policy

	mu         sync.Mutex
	proposal   *checkpoint   // the newest; nil while there are no headers
	signatures [][]byte      // on the proposal, by attester
	signed     *checkpoint   // the newest that had a quorum, or nil
	passed     uint16        // a bit for each attester that has moved the proposal since then
	changed    chan struct{} // closed when proposal or signed is replaced
}

// NewTally returns an empty history, for 1 to 16 distinct attesters of whom the least quorum must sign.
func NewTally(chainID uint64, attesters []ed25519.PublicKey) *Tally {
	return &Tally{
		builder: NewBuilder(chainID, nil), changed: make(chan struct{}),
		policy: policy{chainID: chainID, attesters: attesters, quorum: MinQuorum(len(attesters))},
	}
}

// Append adds the hashes of the next headers, as [Builder.Append] does.
func (t *Tally) Append(headers ...[32]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.builder.Append(headers...)
	if t.proposal == nil || t.signed != nil && t.signed.size == t.proposal.size {
		t.propose()
	}
}

// propose moves on to all the headers so far.
func (t *Tally) propose() {
	if newest := t.builder.sign(); newest != t.proposal {
		t.proposal, t.signatures = newest, make([][]byte, len(t.attesters))
	}
	close(t.changed)
	t.changed = make(chan struct{})
}

// Cast counts a vote, if it is on the proposal, and returns the size that is proposed.
// While that is the size which the attester has just signed, it waits for another, for a new checkpoint, or for ctx to end, unless the vote is prompt.
// It gives [ErrInvalid] for a stranger, and [ErrConflict] for a signature on something else.
func (t *Tally) Cast(ctx context.Context, v Vote) (proposed uint64, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s, err := t.Judge(v)
	if err != nil {
		return 0, err
	}
	before, signed := t.proposal, t.signedSize()
	if err := t.count(v, s); err != nil {
		return 0, err
	}
	t.await(ctx, func() bool {
		return v.Prompt || t.proposal != before || t.proposal.size != v.Size || t.signedSize() != signed
	})
	return t.proposal.size, nil
}

func (t *Tally) signedSize() uint64 {
	if t.signed == nil {
		return 0
	}
	return t.signed.size
}

func (t *Tally) count(v Vote, s Standing) error {
	i := s.Attester
	switch {
	case t.proposal == nil:
		return fmt.Errorf("%w: no block is final yet", ErrBehind)
	case v.Size == 0, v.Size > t.builder.Size():
		return nil
	case !s.Within:
		return fmt.Errorf("%w: the signature is not on this history's first %d blocks", ErrConflict, v.Size)
	case v.Size < t.proposal.size, v.Size > t.proposal.size && t.passed&(1<<i) != 0:
		return nil
	case v.Size > t.proposal.size:
		// The attester can never sign the proposal, as after a node's restore. Once is
		// enough for an honest one, and another must not keep the rest from agreeing.
		t.passed |= 1 << i
		t.propose()
		return nil
	}
	t.signatures[i] = v.Signature
	c := &checkpoint{size: t.proposal.size, peaks: t.proposal.peaks}
	for i, signature := range t.signatures {
		if signature != nil {
			c.signers, c.signatures = c.signers|1<<i, append(c.signatures, signature...)
		}
	}
	if len(c.signatures) == t.quorum*ed25519.SignatureSize {
		t.signed, t.passed = c, 0
		t.propose()
	}
	return nil
}

// await lets go of the lock until done reports true, or ctx ends.
func (t *Tally) await(ctx context.Context, done func() bool) {
	for !done() && ctx.Err() == nil {
		changed := t.changed
		t.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		t.mu.Lock()
	}
}

// AwaitQuorum returns nil once there is a signed checkpoint.
func (t *Tally) AwaitQuorum(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.await(ctx, func() bool { return t.signed != nil })
	return ctx.Err()
}

// Root returns a root file that pins the newest signed checkpoint, which there must be.
func (t *Tally) Root(shardBits uint8) *Root {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &Root{ChainID: t.chainID, ShardBits: shardBits, attesters: t.attesters, quorum: t.quorum, pin: t.signed}
}

// Size returns the number of headers, signed or not.
func (t *Tally) Size() uint64 { return t.builder.Size() }

// Checkpoint implements [Feed].
func (t *Tally) Checkpoint(context.Context) ([]byte, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.signed == nil {
		return nil, fmt.Errorf("%w: too few attesters have signed", ErrBehind)
	}
	return t.signed.marshal(), nil
}

// EpochRoots implements [Feed].
func (t *Tally) EpochRoots(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return t.builder.EpochRoots(ctx, first, count)
}

// HeaderHashes implements [Feed], and also gives those that are not signed yet.
func (t *Tally) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return t.builder.HeaderHashes(ctx, first, count)
}
