package bridge

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// strangerTries is how often a builder tries a signer that does not answer in time. It has thousands to
// check, each over a path that is new, and a failure has it place items in batches of one or two.
const strangerTries = 2

// signers holds, for each key of a parcel, the peers whose receipts a partner has brought.
type signers map[item.Key][]transport.Contact

// audit sorts a parcel's lots by whether receipts make them stored. The owner has checked the signers,
// and this bridge checks the owner: by a quorum of the signers of one item, and by every signer once any has failed.
// The signers have called the owner and not this bridge, so it needs no dialers.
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
	stored, left = s.cover(d, p.lots, signed)
	if len(stored) == 0 {
		return nil, left
	}
	drawn := stored[rand.IntN(len(stored))].records
	sample, doubted := drawn[rand.IntN(len(drawn))], &s.partners[p.owner].doubted
	if !doubted.Load() && len(s.failing(ctx, signers{sample.Key: s.quorum(signed[sample.Key])}, []*item.Record{sample})) == 0 {
		return stored, left
	}
	doubted.Store(true)
	var records []*item.Record
	for _, l := range stored {
		records = append(records, l.records...)
	}
	failed := s.failing(ctx, signed, records)
	for key, holders := range signed {
		signed[key] = slices.DeleteFunc(holders, func(c transport.Contact) bool { return slices.Contains(failed, c) })
	}
	return s.cover(d, p.lots, signed)
}

// cover sorts lots by whether each record has a quorum. It strikes out the signers that this bridge would not have chosen.
func (s *shuffler) cover(d *directory, lots []*lot, signed signers) (stored, left []*lot) {
	var hosts []netip.Prefix
	for _, l := range lots {
		region := d.region(l.point, nearShells)
		if slices.ContainsFunc(l.records, func(r *item.Record) bool {
			hosts = hosts[:0]
			signed[r.Key] = slices.DeleteFunc(signed[r.Key], func(c transport.Contact) bool {
				distance := uint64(c.ID) ^ l.point
				if distance > region.horizon || region.crowds.Has(distance) {
					return true
				}
				if host := s.table.Host(c); !slices.Contains(hosts, host) {
					hosts = append(hosts, host)
				}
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

// quorum returns signers on as many distinct hosts as make an item stored, drawn at random.
func (s *shuffler) quorum(all []transport.Contact) (some []transport.Contact) {
	for _, i := range rand.Perm(len(all)) {
		sameHost := func(c transport.Contact) bool { return s.table.Host(c) == s.table.Host(all[i]) }
		if len(some) < item.Quorum && !slices.ContainsFunc(some, sameHost) {
			some = append(some, all[i])
		}
	}
	return some
}

// failing makes a spot check of each signer of some records, and returns those that fail.
// One that has passed such a check before is checked only now and then.
func (s *shuffler) failing(ctx context.Context, signed signers, records []*item.Record) (failed []transport.Contact) {
	due := map[transport.Contact]*item.Record{}
	for _, rec := range records {
		for _, c := range signed[rec.Key] {
			if due[c] == nil || rec.Key.Kind == item.Bundle {
				due[c] = rec
			}
		}
	}
	var (
		checks sync.WaitGroup
		mu     sync.Mutex
	)
	for c, rec := range due {
		shown, _ := s.proofs.Load(c)
		had, _ := shown.(proof)
		if had >= proofFor(rec.Key) && rand.IntN(checkOneIn) > 0 {
			continue
		}
		checks.Go(func() {
			for try, v := 0, unchecked; try < strangerTries && v != refuted; try++ {
				if v = s.check(ctx, c, rec); v == passed {
					s.proofs.Store(c, max(had, proofFor(rec.Key)))
					return
				}
			}
			s.proofs.Delete(c)
			mu.Lock()
			defer mu.Unlock()
			failed = append(failed, c)
		})
	}
	checks.Wait()
	return failed
}
