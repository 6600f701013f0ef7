package feed

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An answer with locators covers at most locatorBlocks, and takes on no further block once it has locatorBytes.
const (
	locatorBlocks = history.EpochSize
	locatorBytes  = 1 << 20
)

// GatherLocators makes one answer of [Node.Locators], from a function that gives the wanted locators of one block.
// If that fails for a block after the first, the answer ends before it.
func GatherLocators(ctx context.Context, blocks blockset.Range, of func(block uint64) ([]item.Item, error)) (locators []item.Item, next uint64, err error) {
	if blocks.Len() == 0 {
		return nil, 0, fmt.Errorf("%w: it asks for the locators of no block", errBadPath)
	}
	end, size := blocks.From+min(blocks.Len(), locatorBlocks), 0
	for next = blocks.From; next < end && size < locatorBytes && ctx.Err() == nil; next++ {
		more, err := of(next)
		if err != nil && next == blocks.From {
			return nil, 0, err
		} else if err != nil {
			break
		}
		for _, it := range more {
			size += len(it.Key.Name) + item.Size(it.Parts)
		}
		locators = append(locators, more...)
	}
	return locators, next, ctx.Err()
}

func (s *Server) locators(r *http.Request, first, count uint64) ([]byte, error) {
	var names item.Prefixes
	if _, err := fmt.Sscanf(r.PathValue("names"), "%8x-%8x", &names.First, &names.Last); err != nil {
		return nil, fmt.Errorf("%w: names are such as 40000000-7fffffff", errBadPath)
	}
	return s.gate.laneOf(r).build(r.Context(), func() ([]byte, error) {
		locators, next, err := s.cfg.Node.Locators(r.Context(), blockset.Range{From: first, To: first + count}, names)
		return encodeLocators(first, locators, next), err
	})
}

// Locators implements [Node]. Each has a name that was asked for, and they come in the order of their blocks.
func (r *Remote) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	blocks.To = blocks.From + min(blocks.Len(), locatorBlocks)
	path := fmt.Sprintf("locators/%d/%d/%08x-%08x", blocks.From, blocks.Len(), names.First, names.Last)
	body, err := r.get(ctx, path)
	if err != nil {
		return nil, 0, err
	}
	locators, next, err := decodeLocators(blocks, names, body)
	if err != nil {
		return nil, 0, r.notTheFeed(path, body)
	}
	return locators, next, nil
}

// encodeLocators writes the block after the answer's last, and then each locator: the step from the block before, its name, and its one part.
func encodeLocators(first uint64, locators []item.Item, next uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, next)
	for _, it := range locators {
		b = codec.AppendBytes(append(binary.AppendUvarint(b, it.Block-first), it.Key.Name[:]...), it.Parts[0].Data)
		first = it.Block
	}
	return b
}

func decodeLocators(asked blockset.Range, names item.Prefixes, b []byte) (locators []item.Item, next uint64, err error) {
	// Honest answers have fewer, since each locator counts its name toward locatorBytes. A few bytes must not cost much memory.
	const most = locatorBytes/32 + item.MaxParts + 1
	r := codec.NewReader(b)
	if next = r.Uint64(); next <= asked.From || next > asked.To {
		r.Fail("the answer is for other blocks")
	}
	for block := asked.From; r.Len() > 0 && r.Err() == nil && len(locators) < most; {
		block += uint64(r.Int(int(next - 1 - block)))
		it := item.Item{Key: item.LocatorKey(r.Hash()), Block: block, Parts: []item.Part{{Data: r.Bytes()}}}
		if !names.Has(it.Key.Name) {
			r.Fail("a locator has a name that was not asked for")
		}
		locators = append(locators, it)
	}
	return locators, next, r.Finish()
}
