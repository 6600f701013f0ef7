package peertest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Chain is a stand-in for Larchain whose items follow from their block's
// number, so that checking one costs next to nothing. It is a bridge.Source
// and an [item.Verifier].
type Chain struct {
	*history.Builder
	// BundleSize gives the size of a block's bundle. It must not change for a block that is published.
	BundleSize func(block uint64) int
	// Code holds the blobs of blocks that use more than one of the usual few. The same holds for it.
	Code map[uint64][]item.Blob

	locators, locatorSize int
	blobs                 []item.Blob
}

func newChain(bundleSize, locators, locatorSize int) *Chain {
	c := &Chain{Builder: historytest.NewBuilder(header(0)), BundleSize: func(uint64) int { return bundleSize }, locators: locators, locatorSize: locatorSize}
	for i := range uint64(8) {
		c.blobs = append(c.blobs, item.NewBlob(noise(^i, min(bundleSize/4, item.MaxBlobSize))))
	}
	return c
}

func header(block uint64) [32]byte { return sha256.Sum256(binary.BigEndian.AppendUint64(nil, block)) }

func noise(seed uint64, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8(header(seed)).Read(b) //nolint:errcheck // it never fails
	return b
}

// Grow makes n more blocks final.
func (c *Chain) Grow(n int) {
	for range n {
		c.Append(header(c.Size()))
	}
}

// Keys returns the key of a block's bundle, and then those of its locators.
func (c *Chain) Keys(block uint64) []item.Key {
	keys := []item.Key{item.BundleKey(block)}
	for i := range uint64(c.locators) {
		keys = append(keys, item.LocatorKey(header(block|(i+1)<<48)))
	}
	return keys
}

func (c *Chain) part(key item.Key, block uint64) item.Part {
	if key.Kind == item.Locator {
		return item.Part{Data: noise(block, c.locatorSize)}
	}
	usual := c.blobs[block%uint64(len(c.blobs))]
	return item.Part{Data: noise(block, c.BundleSize(block)), Blobs: append([]item.Blob{usual}, c.Code[block]...)}
}

// Items returns a block's bundle, and then its locators.
func (c *Chain) Items(_ context.Context, block uint64) ([]item.Item, error) {
	return c.items(block), nil
}

func (c *Chain) items(block uint64) []item.Item {
	var items []item.Item
	for _, key := range c.Keys(block) {
		items = append(items, item.Item{Key: key, Block: block, Parts: []item.Part{c.part(key, block)}})
	}
	return items
}

// Open implements [item.Verifier].
func (c *Chain) Open(key item.Key, proven history.Proven, head item.Part) (item.Check, error) {
	want := c.part(key, proven.Number())
	sameBlob := func(a, b item.Blob) bool { return a.Hash() == b.Hash() }
	if !slices.Contains(c.Keys(proven.Number()), key) || !bytes.Equal(head.Data, want.Data) || !slices.EqualFunc(head.Blobs, want.Blobs, sameBlob) {
		return nil, item.ErrInvalid
	}
	return onePart{proven.Number()}, nil
}

// ParentHash stands for the parent's header in a bundle's head.
func (*Chain) ParentHash(block uint64, _ []byte) [32]byte { return header(block - 1) }

// Locators implements [item.LocatorMaker].
func (c *Chain) Locators(head item.Check) []item.Item { return c.items(head.(onePart).block)[1:] }

type onePart struct{ block uint64 }

func (onePart) Parts() int           { return 1 }
func (onePart) Feed(item.Part) error { return item.ErrInvalid }
