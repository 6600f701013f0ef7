package bridge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// strangerTries is how often a builder tries a signer that does not answer in time. It has thousands to
// check, each over a path that is new, and a failure has it place items in batches of one or two.
const strangerTries = 2

// signers holds, for each key of a parcel, the peers whose receipts a partner has brought.
type signers map[item.Key][]transport.Contact

// audit sorts a parcel's lots by whether receipts make them stored. Nothing is taken
// on the owner's word: a signer counts only on the terms on which this bridge's own do.
func (s *shuffler) audit(ctx context.Context, p *parcel, receipts []admit.Receipt) (stored, left []*lot) {
	d, signed := s.placer.directory.Load(), make(signers, p.keys)
	for _, r := range receipts {
		if !d.has(r.Holder) {
			continue
		}
		for _, key := range r.Keys {
			signed[key] = append(slices.Grow(signed[key], max(item.Quorum+1-len(signed[key]), 0)), r.Holder)
		}
	}
	covered, left := s.cover(d, p.lots, signed)
	if failed := s.failing(ctx, signed, covered); len(failed) > 0 {
		for key, holders := range signed {
			signed[key] = slices.DeleteFunc(holders, func(c transport.Contact) bool { return slices.Contains(failed, c) })
		}
		covered, left = s.cover(d, p.lots, signed)
	}
	for _, l := range covered {
		if hosts, all := s.coreSigners(l, signed); all {
			stored = append(stored, l)
		} else {
			l.voucher, left = &voucher{tried: hosts}, append(left, l)
		}
	}
	return stored, left
}

// coreSigners returns the hosts in a covered lot's core that have signed for all of it, and whether those are all that it has.
func (s *shuffler) coreSigners(l *lot, signed signers) (hosts hostSet, all bool) {
	all = true
	for i := range l.region.coreOf(l.point) {
		host := s.table.Host(l.region.of.contacts[i])
		if slices.ContainsFunc(l.records, func(r *item.Record) bool {
			return !slices.ContainsFunc(signed[r.Key], func(c transport.Contact) bool { return s.table.Host(c) == host })
		}) {
			all = false
		} else {
			hosts = hosts.with(host)
		}
	}
	return hosts, all
}

// cover sorts lots by whether each record has a quorum. It strikes out the signers that this bridge would not have chosen.
func (s *shuffler) cover(d *directory, lots []*lot, signed signers) (stored, left []*lot) {
	var hosts hostSet
	for _, l := range lots {
		l.region = d.region(l.point, nearShells)
		if slices.ContainsFunc(l.records, func(r *item.Record) bool {
			hosts = hosts[:0]
			signed[r.Key] = slices.DeleteFunc(signed[r.Key], func(c transport.Contact) bool {
				distance := uint64(c.ID) ^ l.point
				if distance > l.region.horizon || l.region.crowds.Has(distance) {
					return true
				}
				hosts = hosts.with(s.table.Host(c))
				return false
			})
			return len(hosts) < item.Quorum
		}) {
			left = append(left, l)
		} else {
			stored = append(stored, l)
		}
	}
	return stored, left
}

// failing returns the signers of some lots that fail their checks. Each is checked on an item that it has signed for, a bundle if there is one.
func (s *shuffler) failing(ctx context.Context, signed signers, lots []*lot) (failed []transport.Contact) {
	due := map[transport.Contact]*item.Record{}
	for _, i := range rand.Perm(len(lots)) {
		for _, rec := range lots[i].records {
			for _, c := range signed[rec.Key] {
				if due[c] == nil || proofFor(rec.Key) > proofFor(due[c].Key) {
					due[c] = rec
				}
			}
		}
	}
	var (
		checks sync.WaitGroup
		mu     sync.Mutex
	)
	for c, rec := range due {
		if s.proofOf(c) >= proofFor(rec.Key) && rand.IntN(checkOneIn) > 0 {
			continue
		}
		checks.Go(func() {
			// Parcels come back together, and share most of their signers.
			sound, _, _ := s.checking.Do(fmt.Sprint(c, proofFor(rec.Key)), func() (any, error) { return s.examine(ctx, c, rec), nil })
			if sound == false {
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, c)
			}
		})
	}
	checks.Wait()
	return failed
}

func (s *shuffler) proofOf(c transport.Contact) proof {
	shown, _ := s.proofs.Load(c)
	had, _ := shown.(proof)
	return had
}

// examine reports whether a signer passes its check, and remembers that.
func (s *shuffler) examine(ctx context.Context, c transport.Contact, rec *item.Record) bool {
	if !beat.Send(ctx, s.checks, struct{}{}) {
		return false
	}
	defer func() { <-s.checks }()
	v := unchecked
	for try := 0; try < strangerTries && v != passed && v != refuted; try++ {
		v = s.check(ctx, c, rec, func(time.Duration) {})
	}
	if v != passed {
		s.proofs.Delete(c)
		return false
	}
	s.proofs.Store(c, max(s.proofOf(c), proofFor(rec.Key)))
	return true
}
