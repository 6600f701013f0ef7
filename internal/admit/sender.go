package admit

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// SenderTypes lists the requests that a [Sender] serves.
var SenderTypes = []wire.Type{TypeManifest, TypePull}

// ErrBadReceipt means that a peer's signature does not cover what it claims to hold.
var ErrBadReceipt = errors.New("peer's receipt is not valid")

// A Batch is what one offer asks a peer to store: at most [MaxKeys] records,
// from at most [MaxSources] sources.
type Batch struct {
	Lots []Lot
	// Urgent puts the batch's items before others on the sender's link.
	Urgent bool
}

// A Lot is some records, and where the peer should get them.
type Lot struct {
	Records []*item.Record
	// Source is a peer that holds them. If it is zero or fails, the sender serves them.
	Source transport.Contact
}

// A Result is a peer's answer to a batch.
type Result struct {
	// Receipt is valid, and may cover nothing.
	Receipt Receipt
	// Held says for each lot whether the receipt covers all of it.
	Held []bool
	// Poor lists the sources that the peer says failed it.
	Poor []transport.Contact
	// Reaction is how soon after the offer the peer asked for the manifest, which
	// takes it no work. So it shows the queues on the way. It is zero if unknown.
	Reaction time.Duration
}

// A Sender offers batches, and serves each for as long as its offer is open.
// Route [SenderTypes] to it, on an endpoint that also serves its history. It is
// safe for concurrent use.
type Sender struct {
	chainID uint64
	log     *history.Log

	mu        sync.Mutex
	manifests map[batchID]onOffer[[]byte]
	records   map[item.Key]onOffer[*item.Record]
	reactions map[offerTo]time.Time // of open offers; zero until the peer has reacted
}

type offerTo struct {
	id   batchID
	peer netip.AddrPort
}

// An onOffer is something that open offers refer to.
type onOffer[T any] struct {
	value  T
	offers int
	urgent bool
}

// count adds to the offers that refer to the value under key, and drops it at none.
func count[K comparable, T any](m map[K]onOffer[T], key K, value T, urgent bool, change int) {
	old := m[key]
	if old.offers+change == 0 {
		delete(m, key)
	} else {
		m[key] = onOffer[T]{value, old.offers + change, old.urgent || urgent}
	}
}

// NewSender returns a sender that completes short stubs from log.
func NewSender(chainID uint64, log *history.Log) *Sender {
	return &Sender{
		chainID: chainID, log: log, manifests: map[batchID]onOffer[[]byte]{},
		records: map[item.Key]onOffer[*item.Record]{}, reactions: map[offerTo]time.Time{},
	}
}

// Offer has a peer store a batch, and waits for its receipt for as long as ctx
// lasts. A refusal is [ErrBusy], [ErrFull], [ErrUnreachable], [ErrRejected] or [ErrFailing].
func (s *Sender) Offer(ctx context.Context, e *transport.Endpoint, to transport.Contact, batch Batch) (Result, error) {
	m, size := batch.manifest()
	encoded := m.encode()
	o := offer{sha256.Sum256(encoded), size, e.Invite(to.Addr)}
	preface := append(codec.AppendBytes(nil, encoded), s.enclosure(batch)...)
	s.count(o.id, preface, batch, +1)
	defer s.count(o.id, preface, batch, -1)

	stop := s.timeReaction(offerTo{o.id, to.Addr})
	reply, err := e.Do(ctx, to, transport.Ask{Body: o.encode(), Limit: maxAnswer, Slow: true})
	reaction := stop()
	if err != nil {
		return Result{}, err
	}
	a, err := decodeAnswer(reply.Body, m)
	if err != nil {
		return Result{}, err
	}
	result := Result{Receipt: Receipt{Holder: reply.From, Signer: reply.Key, Signature: a.signature}, Reaction: reaction}
	next := 0
	for _, lot := range batch.Lots {
		before := len(result.Receipt.Keys)
		for _, rec := range lot.Records {
			if a.held.has(next) {
				result.Receipt.Keys = append(result.Receipt.Keys, rec.Key)
			}
			next++
		}
		result.Held = append(result.Held, len(result.Receipt.Keys)-before == len(lot.Records))
	}
	for i, source := range m.sources {
		if i > 0 && a.poor.has(i) {
			result.Poor = append(result.Poor, source)
		}
	}
	if !result.Receipt.Valid(s.chainID) {
		return Result{}, ErrBadReceipt
	}
	return result, nil
}

// enclosure returns the locators that go with a batch's manifest. They are
// small, so sending some that the peer has is cheaper than a call for the rest.
func (s *Sender) enclosure(batch Batch) []byte {
	w := wire.NewItemWriter(nil)
	for _, lot := range batch.Lots {
		for _, rec := range lot.Records {
			if lot.Source == (transport.Contact{}) && rec.Key.Kind == item.Locator && w.Size()+Size(rec) <= maxEnclosed {
				w.Add(rec, s.stub(rec))
			}
		}
	}
	return w.Bytes()
}

// stub returns a record's stub, as complete as the log can make it.
func (s *Sender) stub(rec *item.Record) history.Stub {
	if len(rec.Stub) < history.StubSize {
		if stub, err := s.log.Complete(rec.Block, rec.Stub); err == nil {
			return stub
		}
	}
	return rec.Stub
}

func (s *Sender) timeReaction(o offerTo) (stop func() time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reactions[o] = time.Time{}
	offered := time.Now()
	return func() time.Duration {
		s.mu.Lock()
		defer s.mu.Unlock()
		defer delete(s.reactions, o)
		return max(0, s.reactions[o].Sub(offered))
	}
}

// manifest also returns the size of history that the batch needs.
func (b Batch) manifest() (m manifest, size uint64) {
	m.sources = []transport.Contact{{}}
	for _, lot := range b.Lots {
		source := slices.Index(m.sources, lot.Source)
		if source < 0 {
			source, m.sources = len(m.sources), append(m.sources, lot.Source)
		}
		for _, rec := range lot.Records {
			m.entries, size = append(m.entries, entry{rec.Key, source}), max(size, rec.Block+1)
		}
	}
	return m, size
}

func (s *Sender) count(id batchID, manifest []byte, batch Batch, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count(s.manifests, id, manifest, batch.Urgent, change)
	for _, lot := range batch.Lots {
		for _, rec := range lot.Records {
			count(s.records, rec.Key, rec, batch.Urgent, change)
		}
	}
}

// Serve implements [transport.Handler].
func (s *Sender) Serve(_ context.Context, req transport.Request) transport.Response {
	r := codec.NewReader(req.Body)
	switch wire.Type(r.Byte()) {
	case TypeManifest:
		if id := r.Hash(); r.Finish() == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			if at, open := s.reactions[offerTo{id, req.From}]; open && at.IsZero() {
				s.reactions[offerTo{id, req.From}] = time.Now()
			}
			resp := transport.Response{Body: s.manifests[id].value}
			if s.manifests[id].urgent {
				resp.Class = transport.Urgent
			}
			return resp
		}
	case TypePull:
		if !req.Proved {
			return transport.Response{NeedProof: true}
		}
		if p, err := decodePull(r); err == nil {
			return s.servePull(p)
		}
	}
	return transport.Response{}
}

func (s *Sender) servePull(p pull) (resp transport.Response) {
	body := encodeItems(p, func(key item.Key) (*item.Record, history.Stub) {
		s.mu.Lock()
		on := s.records[key]
		s.mu.Unlock()
		if on.urgent {
			resp.Class = transport.Urgent
		}
		if on.value == nil {
			return nil, nil
		}
		return on.value, s.stub(on.value)
	})
	resp.Body = body
	return resp
}
