package bridge

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	idBytes = 8
	// maxInquiry is the most peers that one request names.
	maxInquiry = (transport.MaxRequest - 1) / idBytes
)

// An opinion is what one bridge has found of a peer in placing its own share. A builder weighs an
// owner's receipts by the opinions of another bridge, and so has no need to call the peers itself.
type opinion byte

const (
	// proofBits hold the [proof] that the peer has given. It is none for a peer that serves no client.
	proofBits opinion = 3
	// pending says that the bridge has offers for the peer, or may soon have.
	pending opinion = 4
	// lagging says that the peer has been late or busy, so items are stored without waiting for it.
	lagging opinion = 8
	// passedOver says that other hosts have taken the peer's place, or that the bridge's table lacks it.
	passedOver opinion = 16
	// shortOfRoom says that the peer has declined some lot, so that it is no use to hand this bridge what it lacks.
	shortOfRoom opinion = 32
)

func (o opinion) proof() proof         { return min(proof(o&proofBits), bundleProof) }
func (o opinion) is(flag opinion) bool { return o&flag != 0 }

// opinionOf takes whether lots are on their way to the planner.
func (pl *planner) opinionOf(id transport.ID, expecting bool) opinion {
	i, found := slices.BinarySearchFunc(pl.directory.contacts, transport.Contact{ID: id}, byID)
	switch {
	case len(pl.listing) == 0:
		return pending
	case !found, pl.listing[i].aloof:
		return passedOver
	}
	p := pl.listing[i]
	o := opinion(p.proof)
	if p.standing != working || p.lags(pl.now) {
		return o | passedOver
	}
	if expecting || !p.idleAt(backfill) {
		o |= pending
	}
	if p.declines {
		o |= shortOfRoom
	}
	if p.trails {
		o |= lagging
	}
	return o
}

// opinions returns this bridge's.
func (d *depot) opinions(ctx context.Context, ids []transport.ID) ([]opinion, error) {
	all := make([]opinion, len(ids))
	return all, d.placer.do(ctx, func(pl *planner) {
		for i, id := range ids {
			all[i] = pl.opinionOf(id, d.unplaced.Load() > 0)
		}
	})
}

// answerInquiry takes the request after its type.
func (d *depot) answerInquiry(ctx context.Context, body []byte) transport.Response {
	if len(body)%idBytes != 0 {
		return transport.Response{}
	}
	var ids []transport.ID
	for id := range slices.Chunk(body, idBytes) {
		ids = append(ids, transport.ID(binary.BigEndian.Uint64(id)))
	}
	all, err := d.opinions(ctx, ids)
	if err != nil {
		return transport.Response{}
	}
	reply := make([]byte, len(all))
	for i, o := range all {
		reply[i] = byte(o)
	}
	return transport.Response{Body: reply, Class: transport.Urgent}
}

var errBadOpinions = errors.New("the answer does not fit the inquiry")

// inquire returns a partner's opinions of some peers. With no peers, it only tells the partner that it is still needed.
func (s *shuffler) inquire(ctx context.Context, partner int, ids []transport.ID) (all []opinion, err error) {
	if partner == s.cfg.Self {
		return s.depot.opinions(ctx, ids)
	}
	for first := true; first || len(ids) > 0; first = false {
		n, body := min(len(ids), maxInquiry), []byte{byte(admit.TypeInquiry)}
		for _, id := range ids[:n] {
			body = binary.BigEndian.AppendUint64(body, uint64(id))
		}
		reply, err := s.callPartner(ctx, partner, transport.Ask{Body: body, Class: transport.Urgent, Limit: maxInquiry})
		if err != nil {
			return nil, err
		} else if len(reply.Body) != n {
			return nil, errBadOpinions
		}
		for _, o := range reply.Body {
			all = append(all, opinion(o))
		}
		ids = ids[n:]
	}
	return all, nil
}

// followDeputy keeps the planner told of the slow peers that the deputy excuses too. Builders wait for all the others in a core.
func (d *depot) followDeputy(ctx context.Context) error {
	for deputy := deputyOf(len(d.cfg.Partners), d.cfg.Self); ; {
		var (
			slow []*peer
			ids  []transport.ID
		)
		if err := errors.Join(beat.Sleep(ctx, minPatience/2), d.placer.do(ctx, func(pl *planner) {
			for _, p := range pl.listing {
				if p.trails && !p.excused && !p.idleAt(backfill) {
					slow, ids = append(slow, p), append(ids, p.ID)
				}
			}
		})); err != nil {
			return err
		} else if len(slow) == 0 {
			continue
		}
		opinions, _ := d.shuffler.inquire(ctx, deputy, ids) // the next round asks again
		_ = d.placer.do(ctx, func(pl *planner) {
			for i, o := range opinions {
				slow[i].excused = o.is(lagging | passedOver)
				pl.storeWithout(slow[i])
			}
		})
	}
}
