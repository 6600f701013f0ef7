// Package audit tests a peer's claims by reading random items from it, as a
// client would, and keeps the score.
package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
)

// A read must end within readTime, and a second more for each leastSpeed
// bytes. A peer that is slower is of no use to clients.
const (
	readTime   = 5 * time.Second
	leastSpeed = 32 << 10
)

// credit is how much of the size that a peer lists is believed before those bytes have come.
const credit = 256 << 10

// maxDraws bounds the items that one probe reads while they are too small to show speed.
const maxDraws = 6

// Allowance returns the time in which a useful peer sends so many bytes.
func Allowance(bytes int64) time.Duration {
	return readTime + time.Duration(min(bytes, item.MaxSize))*time.Second/leastSpeed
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

// Covers says for each kind whether the audit reads such an item.
func (a Audit) Covers() (kinds [len(holdings.Kinds)]bool) {
	for k, p := range a.Probes {
		kinds[k] = p.Claim.Count > 0
	}
	return kinds
}

// Empty reports whether the audit would read nothing.
func (a Audit) Empty() bool { return a.Covers() == Audit{}.Covers() }

// Bytes returns about how much the audit reads.
func (a Audit) Bytes() (bytes int64) {
	for _, p := range a.Probes {
		bytes += p.Claim.Bytes / int64(max(p.Claim.Count, 1))
	}
	return bytes
}

// Run returns nil if the peer delivers a valid item for each probe, in time.
func (a Audit) Run(ctx context.Context, f *fetch.Fetcher, remote holdings.Remote) error {
	for _, p := range a.Probes {
		if p.Claim.Count == 0 {
			continue
		}
		for range maxDraws {
			entry, err := p.draw(ctx, remote)
			if err != nil {
				return err
			}
			allowance := func(received, _ int64) time.Duration { return Allowance(min(int64(entry.Size), received+credit)) }
			if _, err := f.From(ctx, remote.Peer, fetch.Want{Key: entry.Key, Parts: a.Parts, Upkeep: true, Allowance: allowance}); err != nil {
				return err
			}
			if p.showsSpeed(entry) {
				break
			}
		}
	}
	return nil
}

// showsSpeed reports whether reading an item tests a peer's speed about as well
// as another of the claim would. Any peer sends a very small one within readTime.
func (p Probe) showsSpeed(e store.Entry) bool {
	return p.Slice.Kind != item.Bundle || int64(e.Size) >= min(leastSpeed, p.Claim.Bytes/int64(p.Claim.Count)/2)
}

func (p Probe) draw(ctx context.Context, remote holdings.Remote) (store.Entry, error) {
	if p.Own != nil {
		if entry, err := p.Own.Random(p.Slice.Shard, p.Slice.Kind, p.Slice.Blocks, rand.Uint64()); err == nil {
			return entry, nil
		}
	}
	return remote.Sample(ctx, p.Slice, p.Claim.Count)
}

// IsLie reports whether an audit or a pull failed on an invalid proof, now or earlier.
func IsLie(err error) bool { return errors.Is(err, item.ErrInvalid) || errors.Is(err, fetch.ErrBanned) }

// IsExcuse reports whether one failed for a reason that says nothing of the peer's disk.
func IsExcuse(err error) bool {
	return errors.Is(err, transport.ErrBusy) || errors.Is(err, history.ErrBehind) || errors.Is(err, item.ErrUnsupported)
}

// IsLate reports whether one ran out of time.
func IsLate(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrTimeout)
}
