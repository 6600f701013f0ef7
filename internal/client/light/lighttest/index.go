package lighttest

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// awaitIndex waits until the archive has signed the tables of all published blocks.
func (n *Network) awaitIndex(ctx context.Context) error {
	for n.Archive != nil {
		if size, err := n.Archive.IndexSize(ctx); err != nil || size >= n.published {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// record returns an item as peers keep it. Pages and tiles are made when they are first read, since few tests need many.
func (n *Network) record(key item.Key) (*item.Record, error) {
	if _, lost := n.lost.Load(key); lost || n.Unindexed.Load() && (key.Kind == item.Page || key.Kind == item.Tile) {
		return nil, fs.ErrNotExist
	} else if stored, ok := n.records.Load(key); ok {
		return stored.(*item.Record), nil
	} else if n.Archive == nil {
		return nil, fs.ErrNotExist
	}
	it, err := n.Archive.IndexItem(context.Background(), key)
	if err != nil {
		return nil, errors.Join(fs.ErrNotExist, err)
	}
	stub, ok := n.stubs.Load(it.Block)
	if !ok {
		return nil, fs.ErrNotExist
	}
	record := it.Pack(stub.(history.Stub), n.pack)
	n.records.Store(key, record)
	return record, nil
}

// Answer implements [item.Oracle].
func (p *Peer) Answer(key item.Key, question []byte, shelf item.Shelf) (item.Answer, error) {
	answer, err := chainindex.ForHolder(p.network.Root).Answer(key, question, shelf)
	q, _ := chainindex.ParseQuestion(question)
	if err == nil && p.Denies.Load() && key.Kind == item.Page {
		answer.Part, err = chainindex.Holder{Pages: func(index.PageID) *index.Page { return nil }}.Answer(q)
	}
	if err == nil && p.Misleads.Load() && len(answer.Data) > 0 {
		answer.Part = indexsim.Liars(uint64(p.ID), 1)(q, 0, answer.Part)
	}
	if pad := p.Pads.Load(); pad != nil {
		answer.Data, answer.Blobs = append(answer.Data, pad.Data...), append(answer.Blobs, pad.Blobs...)
	}
	return answer, err
}
