package logsync

import (
	"context"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Serve implements [transport.Handler]. While the log is
// empty, it says that it is behind.
func (s *Syncer) Serve(ctx context.Context, req transport.Request) transport.Response {
	q, err := decodeRequest(req.Body)
	if err != nil {
		return transport.Response{}
	}
	var (
		log    = s.cfg.Log
		class  = transport.Urgent
		body   []byte
		hashes [][32]byte
	)
	// Neither a pull from a forged address, nor a long list for one, is worth making.
	if !req.Proved && (q.kind == TypeAnnounce || 32*q.hashes() > req.Room) {
		return transport.Response{NeedProof: true}
	}
	switch q.kind {
	case TypeNewest:
		class = transport.Client
		body, err = log.ProveNewest(q.number)
	case TypeTip:
		body, err = log.Checkpoint(ctx)
		body, hashes = codec.AppendBytes(nil, body), s.tip(ctx, q.number)
	case TypeEpochRoots:
		hashes, err = log.EpochRoots(ctx, q.number, q.count)
	case TypeHeaderHashes:
		hashes, err = log.HeaderHashes(ctx, q.number, q.count)
		if err != nil && req.Proved && s.cfg.Source != nil && log.Fill(ctx, s.cfg.Source, q.number/history.EpochSize) == nil {
			hashes, err = log.HeaderHashes(ctx, q.number, q.count)
		}
	case TypePartialEpoch:
		body, err = log.PartialEpoch(q.number, q.count)
	case TypeRecoveredHashes:
		if err = history.ErrBehind; req.Proved && q.number <= log.Size()/history.EpochSize {
			if found := s.epochRecovery.stored(q.number); found != nil {
				hashes, err = found[:], nil
			}
		}
	case TypeLink:
		class = transport.Client
		body, err = log.ProveLink(history.Gap{Block: q.number, Height: q.count, Pin: q.pin})
	case TypeAnnounce:
		s.announced(transport.Contact{Addr: req.From}, q.number)
	default:
		return transport.Response{}
	}
	if err != nil {
		return transport.Response{Body: []byte{statusBehind}, Class: class}
	}
	return transport.Response{Body: history.AppendHashes(append([]byte{statusOK}, body...), hashes), Class: class}
}

// tip returns the header hashes from block first on, if they are few and in one epoch.
func (s *Syncer) tip(ctx context.Context, first uint64) [][32]byte {
	size := s.cfg.Log.Size()
	if first >= size || size-first > tipHashes {
		return nil
	}
	hashes, _ := s.cfg.Log.HeaderHashes(ctx, first, int(size-first))
	return hashes
}
