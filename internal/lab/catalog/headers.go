package catalog

import (
	"bytes"
	"context"

	"github.com/larchain/tracewell/internal/proof/history"
)

// Headers knows the true proofs of a chain's headers. It is safe for concurrent use.
type Headers struct {
	feed history.Feed
	log  *history.Log
}

// NewHeaders returns the headers of a feed, which it reads as they are needed.
func NewHeaders(root *history.Root, feed history.Feed) *Headers {
	return &Headers{feed, history.NewLog(root)}
}

// Log returns a log that has every block of the feed.
func (h *Headers) Log(ctx context.Context) (*history.Log, error) {
	return h.log, h.log.Pull(ctx, h.feed)
}

// Stub returns what a holder keeps beside the items of a block.
func (h *Headers) Stub(ctx context.Context, block uint64) (history.Stub, error) {
	header, err := h.log.Header(block)
	if err == nil {
		return header.Stub(), nil
	}
	if _, err := h.Log(ctx); err != nil {
		return nil, err
	}
	if header, err = h.log.Header(block); err != nil {
		if err = h.log.Fill(ctx, h.feed, block/history.EpochSize); err == nil {
			header, err = h.log.Header(block)
		}
	}
	return header.Stub(), err
}

// Wrong reports whether a proof differs from the only true one, for an asker
// whose checkpoint has size known. A block past that checkpoint has as many
// true proofs as there are later checkpoints, so none of its proofs is called wrong.
func (h *Headers) Wrong(ctx context.Context, block, known uint64, proof []byte) bool {
	if block >= known {
		return false
	}
	if h.log.Size() < known {
		_, _ = h.Log(ctx) // if this fails, so does Prove
	}
	want, err := h.Proof(ctx, block, known)
	return err == nil && !bytes.Equal(proof, want)
}

// Proof returns a block's proof for an asker whose checkpoint has size known.
func (h *Headers) Proof(ctx context.Context, block, known uint64) ([]byte, error) {
	stub, err := h.Stub(ctx, block)
	if err != nil {
		return nil, err
	}
	return h.log.Prove(block, stub, known)
}
