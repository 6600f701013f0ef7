package admit

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// SenderTypes lists the requests that a [Sender] serves.
var SenderTypes = []wire.Type{TypeManifest, TypeCollect}

// ErrBadReceipt means that a peer's signature does not cover what it claims to hold.
var ErrBadReceipt = errors.New("peer's receipt is not valid")

// A Batch is what one offer asks a peer to store: at most [MaxKeys] records,
// from at most [MaxSources] sources.
type Batch struct {
	Lots []Lot
	// Urgent puts the batch's items before others on every link and in every queue.
	Urgent bool
	// SourceTimeout is how long the peer should wait for a source that is silent. The peer keeps it within its own bounds.
	SourceTimeout time.Duration
	// Heard, if not nil, is called whenever the peer fetches some of the batch, or says that it is making headway. It must not block.
	Heard func()
}

// Size returns the sum of its records' [Size].
func (b Batch) Size() (size int) {
	for _, lot := range b.Lots {
		for _, rec := range lot.Records {
			size += lot.size(rec)
		}
	}
	return size
}

func (b Batch) class() transport.Class {
	if b.Urgent {
		return transport.Urgent
	}
	return transport.Backfill
}

// A Lot is some records, and where the peer should get them.
type Lot struct {
	Records []*item.Record
	// Source is a peer that holds them. If it is zero or fails, the sender serves them.
	Source transport.Contact
	// Spooled, if not nil, has the lot's one record. The entry in Records then needs no parts.
	Spooled Spooled
}

// A Spooled record is kept out of memory, and read each time that it is sent.
type Spooled interface {
	// Size returns the record's [Size].
	Size() int
	// Load reads it, into scratch if that is long enough.
	Load(scratch []byte) (*item.Record, error)
}

func (l Lot) size(rec *item.Record) int {
	if l.Spooled != nil {
		return l.Spooled.Size()
	}
	return Size(rec)
}

// A Result is a peer's answer to a batch.
type Result struct {
	// Receipt is valid, and may cover nothing.
	Receipt Receipt
	// Held says for each lot whether the receipt covers all of it.
	Held []bool
	// Poor lists the sources that the peer says failed it.
	Poor []transport.Contact
}

// A Sender offers batches, and serves each for as long as its offer is open.
// Route [SenderTypes] to it, on an endpoint that also serves its history. It is
// safe for concurrent use.
type Sender struct {
	// Cached, if it is set before the first call, has blobs that need not be looked for in spooled records.
	Cached fetch.BlobSource

	chainID uint64
	log     *history.Log

	mu      sync.Mutex
	batches map[ticket]*openBatch
}

// servings is how many times over a batch may be fetched. A reply can be lost,
// or be refused as too long, and then be asked for again. More would be abuse.
const servings = 4

// An openBatch is what one ticket fetches.
type openBatch struct {
	// prepare fills the other fields. It waits for their first use, since a busy node has none.
	prepare  func()
	manifest manifest
	records  []listed // of its entries
	lots     []Lot
	class    transport.Class
	heard    atomic.Pointer[func()] // once it is on offer
	long     longSlot
	credit   atomic.Int64 // the bytes that may still be sent
}

// A listed record is one of a batch's, with the indexes of its lot and source.
type listed struct {
	*item.Record
	rank   uint64
	lot    uint16
	source uint8
}

// NewSender returns a sender that completes short stubs from log.
func NewSender(chainID uint64, log *history.Log) *Sender {
	return &Sender{chainID: chainID, log: log, batches: map[ticket]*openBatch{}}
}

// open serves a batch until done is called, and returns an offer of it.
func (s *Sender) open(e *transport.Endpoint, to netip.AddrPort, batch Batch) (o offer, b *openBatch, done func()) {
	for _, lot := range batch.Lots {
		for _, rec := range lot.Records {
			o.size = max(o.size, rec.Block+1)
		}
	}
	o.invitation = e.Invite(to)
	o.timeout = byte(min(batch.SourceTimeout, senderTimeout) / time.Second)
	_, _ = rand.Read(o.ticket[:]) // it never fails
	b = &openBatch{lots: batch.Lots, class: batch.class()}
	b.prepare = sync.OnceFunc(func() { s.prepare(b, batch) })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches[o.ticket] = b
	return o, b, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.batches, o.ticket)
		b.long.close()
	}
}

// prepare lists a batch. Locators go first, by block: neighbours then share most of a stub.
func (s *Sender) prepare(b *openBatch, batch Batch) {
	count := 0
	for _, lot := range batch.Lots {
		count += len(lot.Records)
	}
	b.records = make([]listed, 0, count)
	m, total, locators := manifest{[]transport.Contact{{}}, make([]entry, 0, count)}, 0, 0
	for i, lot := range batch.Lots {
		source := slices.Index(m.sources, lot.Source)
		if source < 0 {
			source, m.sources = len(m.sources), append(m.sources, lot.Source)
		}
		for _, rec := range lot.Records {
			rank := uint64(math.MaxUint64)
			if rec.Key.Kind == item.Locator {
				rank = rec.Block
			}
			b.records = append(b.records, listed{rec, rank, uint16(i), uint8(source)})
		}
	}
	slices.SortFunc(b.records, func(x, y listed) int { return cmp.Or(cmp.Compare(x.rank, y.rank), cmp.Compare(x.lot, y.lot)) })
	for _, rec := range b.records {
		size := b.size(rec)
		m.entries, total = append(m.entries, entry{key: rec.Key, source: rec.source, long: size > pullBytes}), total+size
		if rec.Key.Kind == item.Locator {
			locators += size
		}
	}
	b.manifest = m
	b.credit.Store(servings * int64(count*entryBytes+min(locators, maxEnclosed)+total))
}

// preface returns a batch's manifest, and some of its locators: they are small, so sending some that
// the peer has is cheaper than a call for the rest.
func (s *Sender) preface(b *openBatch) []byte {
	enclosed := wire.NewItemWriter()
	for _, rec := range b.records {
		if rec.source == 0 && rec.Key.Kind == item.Locator && b.lots[rec.lot].Spooled == nil && enclosed.Size()+Size(rec.Record) <= maxEnclosed {
			enclosed.Add(rec.Record, s.stub(rec.Record))
		}
	}
	return enclosed.Append(codec.AppendBytes(nil, b.manifest.encode()))
}

// Offer has a peer store a batch, and waits for its receipt for as long as ctx
// lasts. A refusal is [ErrBusy], [ErrFull], [ErrUnreachable], [ErrRejected] or [ErrFailing].
func (s *Sender) Offer(ctx context.Context, e *transport.Endpoint, to transport.Contact, batch Batch) (Result, error) {
	o, b, done := s.open(e, to.Addr, batch)
	defer done()
	call := e.Open(ctx, to, transport.Ask{Body: o.encode(), Class: batch.class(), Limit: maxAnswer, Slow: true})
	b.heard.Store(new(func() {
		if call.Heard(); batch.Heard != nil {
			batch.Heard()
		}
	}))
	reply, err := call.Finish()
	if err != nil {
		return Result{}, err
	}
	if refusal := readRefusal(codec.NewReader(reply.Body)); refusal != nil {
		return Result{}, refusal
	}
	b.prepare()
	a, err := decodeAnswer(reply.Body, b.manifest)
	if err != nil {
		return Result{}, err
	}
	result, keys := Result{Held: slices.Repeat([]bool{true}, len(batch.Lots))}, make([]item.Key, 0, len(b.records))
	for i, rec := range b.records {
		if a.held.has(i) {
			keys = append(keys, rec.Key)
		} else {
			result.Held[rec.lot] = false
		}
	}
	result.Receipt = Receipt{Keys: keys}
	result.Receipt.Holder, result.Receipt.Signer, result.Receipt.Signature = reply.From, reply.Key, a.signature
	for i, source := range b.manifest.sources {
		if i > 0 && a.poor.has(i) {
			result.Poor = append(result.Poor, source)
		}
	}
	if !result.Receipt.Valid(s.chainID) {
		return Result{}, ErrBadReceipt
	}
	return result, nil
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

// Serve implements [transport.Handler].
func (s *Sender) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	r := codec.NewReader(req.Body)
	kind, t := wire.Type(r.Byte()), ticket{}
	r.Fill(t[:])
	s.mu.Lock()
	b := s.batches[t]
	s.mu.Unlock()
	if b == nil {
		return transport.Response{}
	}
	if b.prepare(); b.credit.Load() <= 0 {
		return transport.Response{}
	}
	if heard := b.heard.Load(); heard != nil {
		(*heard)()
	}
	if kind == TypeCollect {
		return s.collect(req, b, r.Take(r.Len()))
	}
	preface := s.preface(b)
	b.credit.Add(-int64(len(preface)))
	return transport.Response{Body: preface, Class: b.class}
}

// collect answers a request for some of a batch's items or blobs.
func (s *Sender) collect(req transport.Request, b *openBatch, body []byte) transport.Response {
	if blobs, err := wire.DecodeBlobs(body); err == nil {
		reply := blobs.Reply(b.blobs(s.Cached))
		if buffer := req.Claim(len(reply), b.class); buffer != nil { // "busy" must not use the peer's servings up
			b.credit.Add(-int64(len(reply)))
			reply = append(buffer, reply...)
		}
		return transport.Response{Body: reply, Class: b.class}
	}
	r := wire.OpenRequest(body, TypePull)
	picked := bitmap(r.Take(r.Len()))
	if r.Err() != nil {
		return transport.Response{}
	} else if len(picked) == 0 { // a sign of life
		return transport.Response{Body: []byte{}}
	}
	var records []listed
	size := 0
	for i, rec := range b.records[:min(len(b.records), 8*len(picked))] {
		if picked.has(i) {
			records, size = append(records, rec), size+b.size(rec)
		}
	}
	var buffer []byte
	if len(records) == 0 || b.size(records[0]) <= pullBytes { // nothing is read for a peer that will be told "busy", and will ask again
		if buffer = req.Claim(min(size, pullBytes), b.class); buffer == nil {
			return transport.Response{NoRoom: true}
		}
	}
	w := s.write(b, records)
	if b.credit.Add(-int64(w.Size())); buffer == nil {
		return transport.Response{Body: []byte{}, Rest: b.long.hold(w.Bytes()), Class: b.class}
	}
	return transport.Response{Body: w.Append(buffer), Class: b.class}
}

// scratches has memory that spooled records are read into.
var scratches = sync.Pool{New: func() any { return new(make([]byte, pullBytes)) }}

// write returns a reply with the first of some records, and as many more as fit.
func (s *Sender) write(b *openBatch, records []listed) *wire.ItemWriter {
	w, scratch := wire.NewItemWriter(), scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	for _, rec := range records {
		if w.Size() > 0 && w.Size()+b.size(rec) > pullBytes {
			break
		}
		whole, err := b.load(rec, *scratch)
		if err != nil {
			break
		}
		w.Add(whole, s.stub(whole))
	}
	return w
}

func (b *openBatch) size(rec listed) int { return b.lots[rec.lot].size(rec.Record) }

func (b *openBatch) load(rec listed, scratch []byte) (*item.Record, error) {
	if spooled := b.lots[rec.lot].Spooled; spooled != nil {
		return spooled.Load(scratch)
	}
	return rec.Record, nil
}

// blobs returns a source of the batch's blobs, for one request. It reads each record once at most.
func (b *openBatch) blobs(cached fetch.BlobSource) fetch.BlobSource {
	found, unread := map[item.BlobHash]item.PackedBlob{}, b.records
	return func(hash item.BlobHash) (item.PackedBlob, error) {
		if cached != nil {
			if blob, err := cached(hash); err == nil {
				return blob, nil
			}
		}
		for ; ; unread = unread[1:] {
			if blob, ok := found[hash]; ok {
				return blob, nil
			} else if len(unread) == 0 {
				return item.PackedBlob{}, errWithheld
			}
			rec, err := b.load(unread[0], nil)
			if err != nil {
				return item.PackedBlob{}, err
			}
			for _, p := range rec.Parts {
				for _, blob := range p.Blobs {
					found[blob.Hash] = blob
				}
			}
		}
	}
}
