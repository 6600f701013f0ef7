// Package audit tests whether a peer really has the items that it claims, by
// reading random ones from it as a client would.
//
// An [Audit] reads and verifies one random item of each kind. A [Spot] check is
// cheaper: it reads a piece of an item that the asker has too, and compares the
// bytes. Both look like a client's reads, and are marked as upkeep (traffic
// between peers) only after the peer has refused one as busy. A [Record] turns
// the results into a verdict: each failure is a strike, and each pass takes one
// away.
package audit

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// LeastSpeed is the bytes a second that a read must keep up, after its first
// [transport.MaxSilence]. A peer that is slower is of no use to clients.
const LeastSpeed = 32 << 10

// Credit is how many unverified bytes earn a peer more time. It bounds how long
// junk can keep a read going.
const Credit = 256 << 10

// HeadAndOnePart is the least of a bundle that a client reads.
const HeadAndOnePart = 2

// maxExtraReads bounds the further bundles that an audit reads while all so far
// are too small to test the peer's speed.
const maxExtraReads = 6

// largeItemWait is how long a read of a large item waits while this peer is
// fetching another, since only one fits in memory. The wait is not the audited
// peer's fault. But in the end it must use up one of that peer's few excuses,
// or a peer that kept this one occupied could never fail.
const largeItemWait = time.Minute

// Allowance returns the time limit for sending so many bytes, at [LeastSpeed].
func Allowance(bytes int64) time.Duration {
	return transport.MaxSilence + time.Duration(min(bytes, item.MaxSize))*time.Second/LeastSpeed
}

// A Probe is a claim to test: that the peer has certain items in a section.
type Probe struct {
	Section holdings.Section
	Claim   holdings.Tally
	// Own, if not nil, is a local store that has exactly the claimed items, so
	// one can be drawn from it. Otherwise the peer must list its items.
	Own holdings.StoreView
}

// An Audit has a probe for each kind of item, since a peer might keep only the
// small kinds. A probe with nothing claimed is skipped.
type Audit struct {
	Probes [len(holdings.Kinds)]Probe
	// Parts is how much of an item is read. Zero means all.
	Parts int
	// CreditUnverified gives time for all bytes received, verified or not, so
	// that a slow link can finish a long part. A peer that sends junk can then
	// keep the audit going for as long as the largest item would take.
	CreditUnverified bool

	// claimed has a probe of the bundles of every claim, from which extra reads
	// are drawn.
	claimed []Probe
}

// Draw returns an audit of claims about the blocks below a number, in which
// every claimed item has the same chance.
func Draw(claims []holdings.Claim, below uint64) Audit {
	var a Audit
	for k, kind := range holdings.Kinds {
		total := int64(0)
		for _, claim := range claims {
			p := Probe{Section: holdings.Section{Shard: claim.Shard, Kind: kind, Blocks: store.Range{To: below}}, Claim: claim.Contents[k]}
			if total += int64(p.Claim.Count); p.Claim.Count > 0 && rand.Int64N(total) < int64(p.Claim.Count) {
				a.Probes[k] = p
			}
			if kind == item.Bundle && p.Claim.Count > 0 {
				a.claimed = append(a.claimed, p)
			}
		}
	}
	return a
}

// WithoutIndex returns an audit that reads no page and no tile.
func (a Audit) WithoutIndex() Audit {
	clear(a.Probes[holdings.BlockKinds:])
	return a
}

// Run returns nil if the peer delivers a valid item for each probe in time, to
// reads that look like a client's.
func (a Audit) Run(ctx context.Context, f *fetch.Fetcher, remote holdings.Remote) error {
	if remote.Endpoint.DownlinkFull() { // The link may be full with a large item. An audit would take most of the link from it, and still be late.
		waiting, cancel := context.WithTimeout(ctx, largeItemWait)
		waitForLargeItem(waiting, f)
		cancel()
	}
	var g readMode
	for _, p := range a.Probes {
		if p.Claim.Count == 0 {
			continue
		}
		for p, position := range a.draws(p) {
			parts, err := a.read(ctx, &g, f, remote, p, position)
			if err != nil {
				return err
			}
			if p.Section.Kind != item.Bundle || a.Parts > 0 || testsSpeed(parts) {
				break
			}
		}
	}
	return g.result(nil)
}

// draws yields a random position in the first probe, and then positions for
// extra reads. The extra ones are distinct, and come from all claimed shards.
// Otherwise a shard with one small bundle would let any slow peer pass.
func (a Audit) draws(first Probe) iter.Seq2[Probe, int] {
	return func(yield func(Probe, int) bool) {
		if !yield(first, rand.IntN(first.Claim.Count)) {
			return
		}
		claimed, total := a.claimed, 0
		if claimed == nil {
			claimed = []Probe{{Section: first.Section, Claim: first.Claim}}
		}
		for _, p := range claimed {
			total += p.Claim.Count
		}
		for drawn := map[int]bool{}; len(drawn) < min(total, maxExtraReads); {
			position, i := rand.IntN(total), 0
			if drawn[position] {
				continue
			}
			for drawn[position] = true; position >= claimed[i].Claim.Count; i++ {
				position -= claimed[i].Claim.Count
			}
			if !yield(claimed[i], position) {
				return
			}
		}
	}
}

// read fetches and verifies one item from the peer: a random one from p.Own if
// possible, and otherwise the one at position in the peer's listing.
func (a Audit) read(ctx context.Context, g *readMode, f *fetch.Fetcher, remote holdings.Remote, p Probe, position int) ([]item.Part, error) {
	entry, own, err := p.entry(ctx, remote, position)
	if err != nil {
		return nil, err
	}
	return g.read(ctx, f, remote.Peer, entry, own || a.CreditUnverified, a.Parts)
}

// Read returns nil if a peer delivers the whole of an item that this peer has,
// within the time limit of an audit.
func Read(ctx context.Context, f *fetch.Fetcher, peer transport.Contact, ours store.Entry) error {
	var g readMode
	_, err := g.read(ctx, f, peer, ours, true, 0)
	return g.result(err)
}

func (g *readMode) read(ctx context.Context, f *fetch.Fetcher, peer transport.Contact, entry store.Entry, creditUnverified bool, parts int) ([]item.Part, error) {
	// The listed size and unverified bytes are only the peer's word, so neither
	// alone earns it time.
	allowance := func(received, checked int64) time.Duration {
		if creditUnverified {
			checked = received
		}
		return Allowance(min(int64(entry.Size), checked+Credit))
	}
	waiting, cancel := context.WithTimeout(ctx, largeItemWait)
	defer cancel()
	for {
		var result fetch.Result
		err := g.try(func(upkeep bool) (err error) {
			result, err = f.From(ctx, peer, fetch.Want{Key: entry.Key, Parts: parts, Upkeep: upkeep, Disguised: !upkeep, Allowance: allowance})
			return err
		})
		if !errors.Is(err, fetch.ErrNoTurn) || !waitForLargeItem(waiting, f) {
			return result.Parts, err
		}
	}
}

// waitForLargeItem waits until this peer is fetching no large item. It returns
// false if ctx ends first.
func waitForLargeItem(ctx context.Context, f *fetch.Fetcher) bool {
	turn := fetch.Turn{Of: f.Large()}
	defer turn.End()
	return turn.Await(ctx) == nil && ctx.Err() == nil
}

// testsSpeed reports whether parts were large enough to test a peer's speed,
// since any peer can send a few KB within transport.MaxSilence. It counts the
// bytes received, because claimed sizes may be false.
func testsSpeed(parts []item.Part) bool {
	size := 0
	for _, part := range parts {
		size += len(part.Data)
	}
	return size >= spotBytes
}

func (p Probe) entry(ctx context.Context, remote holdings.Remote, position int) (entry store.Entry, own bool, err error) {
	if p.Own != nil {
		if entry, err := p.Own.Random(p.Section.Shard, p.Section.Kind, p.Section.Blocks, rand.Uint64()); err == nil {
			return entry, true, nil
		}
	}
	entry, err = remote.Sample(ctx, p.Section, position)
	return entry, false, err
}

// IsLie reports whether an audit or a pull failed on an invalid proof, now or earlier.
func IsLie(err error) bool {
	return errors.Is(err, item.ErrInvalid) || errors.Is(err, fetch.ErrBanned) && !errors.Is(err, fetch.ErrShunned)
}

// IsExcuse reports whether an audit or a pull failed for a reason that says
// nothing about what the peer stores.
func IsExcuse(err error) bool {
	return errors.Is(err, transport.ErrBusy) || errors.Is(err, history.ErrBehind) || errors.Is(err, item.ErrUnsupported) || errors.Is(err, fetch.ErrShunned)
}

// IsLate reports whether an audit or a pull ran out of time.
func IsLate(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrTimeout) || errors.Is(err, ErrTooSlow)
}
