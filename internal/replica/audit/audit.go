// Package audit tests a peer's claims by reading random items from it, as a
// client would, and keeps the score.
package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A read must end within readTime, which is as long as the transport bears silence,
// and a second more for each LeastSpeed bytes. A peer that is slower is of no use to clients.
const (
	readTime   = 5 * time.Second
	LeastSpeed = 32 << 10
)

// Credit is how many bytes a peer has time for beyond those that have passed their checks.
const Credit = 256 << 10

// HeadAndOnePart is the least of a bundle that a client reads.
const HeadAndOnePart = 2

// maxDraws bounds the items that one probe reads while they are too small to show speed.
const maxDraws = 6

// Allowance returns the time in which a useful peer sends so many bytes.
func Allowance(bytes int64) time.Duration {
	return readTime + time.Duration(min(bytes, item.MaxSize))*time.Second/LeastSpeed
}

// A Probe is a claim to test: that the peer has certain items in a slice.
type Probe struct {
	Slice holdings.Slice
	Claim holdings.Tally
	// Own, if not nil, is a store with only such items as the peer claims, from
	// which one is drawn. Otherwise the peer must list it.
	Own *store.Store
}

// An Audit is a probe for each kind of item, since a peer might keep the small
// kind alone. One with nothing claimed is left out.
type Audit struct {
	Probes [len(holdings.Kinds)]Probe
	// Parts is how much of an item is read. Zero means all.
	Parts int
}

// Draw returns an audit of claims about the blocks below a number, in which
// every claimed item has the same chance.
func Draw(claims []holdings.Claim, below uint64) Audit {
	var a Audit
	for k, kind := range holdings.Kinds {
		total := int64(0)
		for _, claim := range claims {
			t := claim.Contents[k]
			if total += int64(t.Count); t.Count > 0 && rand.Int64N(total) < int64(t.Count) {
				a.Probes[k] = Probe{Slice: holdings.Slice{Shard: claim.Shard, Kind: kind, Blocks: store.Range{To: below}}, Claim: t}
			}
		}
	}
	return a
}

// Run returns nil if the peer delivers a valid item for each probe, in time.
func (a Audit) Run(ctx context.Context, f *fetch.Fetcher, remote holdings.Remote) error {
	for _, p := range a.Probes {
		if p.Claim.Count == 0 {
			continue
		}
		for range maxDraws {
			entry, own, err := p.draw(ctx, remote)
			if err != nil {
				return err
			}
			// A listed size is the peer's own word, and so are bytes that have yet to pass their check.
			allowance := func(received, checked int64) time.Duration {
				if own {
					checked = received
				}
				return Allowance(min(int64(entry.Size), checked+Credit))
			}
			result, err := f.From(ctx, remote.Peer, fetch.Want{Key: entry.Key, Parts: a.Parts, Upkeep: true, Allowance: allowance})
			if err != nil {
				return err
			}
			if p.Slice.Kind != item.Bundle || a.Parts > 0 || showsSpeed(result.Parts) {
				break
			}
		}
	}
	return nil
}

// showsSpeed reports whether reading some parts has tested a peer's speed. Any peer sends
// a few KB within readTime. It goes by what came, since claimed and listed sizes are the peer's word.
func showsSpeed(parts []item.Part) bool {
	size := 0
	for _, part := range parts {
		size += len(part.Data)
	}
	return size >= spotBytes
}

func (p Probe) draw(ctx context.Context, remote holdings.Remote) (entry store.Entry, own bool, err error) {
	if p.Own != nil {
		if entry, err := p.Own.Random(p.Slice.Shard, p.Slice.Kind, p.Slice.Blocks, rand.Uint64()); err == nil {
			return entry, true, nil
		}
	}
	entry, err = remote.Sample(ctx, p.Slice, p.Claim.Count)
	return entry, false, err
}

// IsLie reports whether an audit or a pull failed on an invalid proof, now or earlier.
func IsLie(err error) bool { return errors.Is(err, item.ErrInvalid) || errors.Is(err, fetch.ErrBanned) }

// IsExcuse reports whether one failed for a reason that says nothing of the peer's disk.
func IsExcuse(err error) bool {
	return errors.Is(err, transport.ErrBusy) || errors.Is(err, history.ErrBehind) || errors.Is(err, item.ErrUnsupported)
}

// IsLate reports whether one ran out of time.
func IsLate(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrTimeout) || errors.Is(err, ErrTooSlow)
}
