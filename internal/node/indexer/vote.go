package indexer

import (
	"crypto/ed25519"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
)

// voteBlocks bounds the blocks of one [Vote], which is then under 50 KB as JSON.
const voteBlocks = history.EpochSize

// A Vote is one attester's signatures on the tables that end with the blocks from From up to To.
type Vote struct {
	Attester ed25519.PublicKey `json:"attester"`
	From     uint64            `json:"from"`
	To       uint64            `json:"to"`
	// Signatures are in order of the tables' last blocks, and then of their levels.
	Signatures []byte `json:"signatures"`
}

// Sign returns a vote on the next blocks from one on. It covers none if the builder has none of them.
func (b *Builder) Sign(chainID uint64, key ed25519.PrivateKey, from uint64) (Vote, error) {
	v := Vote{Attester: key.Public().(ed25519.PublicKey), From: min(from, b.Size())}
	for v.To = v.From; v.To < min(b.Size(), v.From+voteBlocks); v.To++ {
		for t := range index.Ending(v.To) {
			s, err := b.statement(t)
			if err != nil {
				return Vote{}, err
			}
			v.Signatures = append(v.Signatures, ed25519.Sign(key, s.Text(chainID))...)
		}
	}
	return v, nil
}
