package history

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// A Vote is one attester's signature on the history of some size.
type Vote struct {
	Attester  ed25519.PublicKey `json:"attester"`
	Size      uint64            `json:"size"`
	Signature []byte            `json:"signature"`
	// Seal is the attester's word that its history ends here. Unlike the signature,
	// it is never published, and can be checked without that history.
	Seal []byte `json:"seal,omitempty"`
	// Checkpoint is the newest that the attester has seen a node publish, as a [Feed] gives it.
	Checkpoint []byte `json:"checkpoint,omitempty"`
	// Prompt asks for an answer at once, even if there is nothing new to sign.
	Prompt bool `json:"prompt,omitempty"`
}

func (v Vote) sealedText(chainID uint64) []byte {
	return fmt.Appendf(nil, "tracewell/vote/%d\n%d\n%x\n", chainID, v.Size, v.Signature)
}

// Sign returns one attester's part of the checkpoint, for a [Tally]. An empty frontier's vote has only a seal.
func (f Frontier) Sign(chainID uint64, key ed25519.PrivateKey) Vote {
	v := Vote{Attester: key.Public().(ed25519.PublicKey), Size: f.cp.size}
	if v.Size > 0 {
		v.Signature = ed25519.Sign(key, f.cp.text(chainID))
	}
	v.Seal = ed25519.Sign(key, v.sealedText(chainID))
	return v
}

// A Standing is what a vote shows of its attester's history, beside a [Tally]'s.
type Standing struct {
	// Attester is the place of its key in the list.
	Attester int
	Size     uint64
	// Sealed is set if the vote is surely the attester's newest. Anyone can copy a bare signature from a checkpoint.
	Sealed bool
	// Within is set if the signature is on the tally's first Size blocks.
	Within bool
}

// Judge counts nothing. It gives [ErrInvalid] for a stranger.
func (t *Tally) Judge(v Vote) (Standing, error) {
	s := Standing{Attester: slices.IndexFunc(t.attesters, func(key ed25519.PublicKey) bool { return key.Equal(v.Attester) }), Size: v.Size}
	if s.Attester < 0 {
		return s, fmt.Errorf("%w: %#.32x is not one of this chain's attesters", ErrInvalid, []byte(v.Attester))
	}
	s.Sealed = ed25519.Verify(v.Attester, v.sealedText(t.chainID), v.Seal)
	if c, ok := t.builder.prefix(v.Size); ok {
		s.Within = ed25519.Verify(v.Attester, c.text(t.chainID), v.Signature)
	}
	return s, nil
}

// Lacks reports whether a quorum has signed a checkpoint, and this history is too short for it, or has other blocks.
func (t *Tally) Lacks(checkpoint []byte) bool {
	o, err := decode(checkpoint, formCheckpoint, 0)
	if err != nil {
		return false
	}
	own, ok := t.builder.prefix(o.size)
	return (!ok || own.root() != o.root()) && t.check(o.checkpoint) == nil
}
