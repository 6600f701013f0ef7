package admit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// Each batch has one pull under way, and all together sparePulls more.
	sparePulls = 4
	// A batch gathers flushBytes before it stores them, code included: about as much as the store commits
	// at once. All batches share maxGathered, though each may have one pull's worth.
	flushBytes, maxGathered = 1 << 20, 2 << 20
	// blobCache bytes hold the 250 or so contracts that are nearly all the code that bundles use.
	blobCache = 1 << 20
	// prefaceTimeout bounds the fetching of history and then of the manifest, both from the sender.
	prefaceTimeout = 2 * senderTimeout

	// A pull is dropped when fewer than minProgress bytes come in one
	// timeout. The sender gets a longer one, since there is no other after it,
	// and may ask as much for its sources while all peers are slow.
	minProgress   = 16 << 10
	peerTimeout   = 3 * time.Second
	senderTimeout = 10 * time.Second
	// reassureEvery lets a sender hear twice from a peer that is making headway, before it would take that for silent.
	reassureEvery = transport.MaxSilence * 2 / 5
)

var errWithheld = errors.New("the items were not sent")

// A puller is what all of one node's intakes share, which bounds their memory.
type puller struct {
	*fetch.Puller
	log    *history.Log
	stored fetch.BlobSource
	// knows reports whether a sender may direct the node to a source.
	knows func(transport.Contact) bool

	// large is held from pulling a long item, or much code, until that is stored. So is shared, but
	// that is not waited for: the source of a peer's repair must not be able to hold up its writes.
	large, shared *fetch.Large
	rivals        *rivals
	spare         chan struct{} // has a value for each pull beyond its batch's first
	running       atomic.Int32  // intakes
	// headway grows with each byte that comes, and each item that is verified.
	headway atomic.Int64
}

func newPuller(log *history.Log, verifier item.Verifier, stored fetch.BlobSource, shared *fetch.Large, knows func(transport.Contact) bool) *puller {
	return &puller{
		Puller: fetch.NewPuller(log, verifier, fetch.NewBlobCache(blobCache)), log: log, stored: stored, knows: knows,
		large: fetch.NewLarge(), shared: shared, rivals: newRivals(), spare: make(chan struct{}, sparePulls),
	}
}

// begin fetches the history that a batch needs, and its manifest. Every error matches one of the refusals.
func (p *puller) begin(ctx context.Context, e *transport.Endpoint, from netip.AddrPort, class transport.Class, o offer, put putter) (*intake, []entry, error) {
	ctx, cancel := context.WithTimeout(ctx, prefaceTimeout)
	defer cancel()
	sender := transport.Contact{Addr: from}
	e.Accept(from, o.invitation)
	if p.log.Size() < o.size {
		if err := logsync.Pull(ctx, e, sender, p.log); err != nil {
			return nil, nil, blame(err)
		}
	}
	var reply transport.Reply
	if err := whileBusy(ctx, senderTimeout, func() (err error) {
		reply, err = e.Do(ctx, sender, transport.Ask{
			Body: o.ticket.request(TypeManifest), Class: class, Key: o.invitation.Key(), Limit: maxManifest + maxEnclosed,
		})
		return err
	}); err != nil {
		return nil, nil, blame(err)
	}
	r := codec.NewReader(reply.Body)
	m, err := decodeManifest(r.Bytes(), sender)
	if err != nil {
		return nil, nil, blame(err)
	}
	return &intake{
		puller: p, endpoint: e, class: class, ticket: o.ticket, sources: m.sources, enclosed: r.Take(r.Len()), put: put, poor: newBitmap(len(m.sources)),
		timeout: min(max(time.Duration(o.timeout)*time.Second, peerTimeout), senderTimeout),
	}, m.entries, nil
}

// An intake pulls and verifies what a node lacks of one batch.
type intake struct {
	*puller
	endpoint *transport.Endpoint
	class    transport.Class
	ticket   ticket
	timeout  time.Duration // with a source
	sources  []transport.Contact
	enclosed []byte // the items that came with the manifest
	// put stores items, or returns one of the refusals. It is called last with those that are left, if any.
	put putter

	mu       sync.Mutex
	poor     bitmap // the sources that have failed
	gathered heap
}

// A putter takes items, and the memory that they are in, which it may release once it is done with them.
type putter func([]item.Verified, *slab.Bytes) error

// A heap is verified items that have yet to be put.
type heap struct {
	items  []item.Verified
	size   int
	memory slab.Bytes
}

func (h *heap) add(v item.Verified) {
	const beside = 256 // a locator's data is a third of its memory
	h.items, h.size = append(h.items, v), h.size+item.Size(v.Item().Parts)+len(v.Stub())+beside
}

// unwrap gathers the lacking items that came with the manifest, and returns the
// rest. If one is wrong, the pull of it finds out who is to blame.
func (in *intake) unwrap(lacking []entry) []entry {
	enclosed := bufio.NewReaderSize(bytes.NewReader(in.enclosed), 0)
	in.enclosed = nil
	_, _ = wire.ReadNames(enclosed) // locators have no blobs
	var rest []entry
	for reader := wire.NewItemReader(enclosed, nil); ; {
		it, stub, err := reader.Next()
		if err != nil {
			break
		}
		i := slices.IndexFunc(lacking, func(e entry) bool { return e.key == it.Key }) // they come in the same order
		if i < 0 {
			continue
		}
		verified, err := in.Verify(it, stub)
		if err != nil {
			break
		}
		in.gathered.add(verified)
		rest, lacking = append(rest, lacking[:i]...), lacking[i+1:]
	}
	return append(rest, lacking...)
}

// run returns once every entry's item has been put. Every error matches one of the refusals.
func (in *intake) run(ctx context.Context, lacking []entry) error {
	in.running.Add(1)
	defer in.running.Add(-1)
	// Each long item is a pull of its own, and the others go together by source.
	bySource, chunks := make([][]entry, len(in.sources)), [][]entry(nil)
	for _, e := range in.unwrap(lacking) {
		if e.long {
			chunks = append(chunks, []entry{e})
		} else {
			bySource[e.source] = append(bySource[e.source], e)
		}
	}
	if len(bySource[0]) > 0 {
		chunks = append(chunks, bySource[0])
	}
	for _, entries := range bySource[1:] {
		chunks = slices.AppendSeq(chunks, slices.Chunk(entries, pullKeys))
	}
	pulls, ctx := errgroup.WithContext(ctx)
	own := make(chan struct{}, 1)
	for _, chunk := range chunks {
		place := own
		select {
		case own <- struct{}{}:
		case in.spare <- struct{}{}:
			place = in.spare
		}
		pulls.Go(func() error {
			defer func() { <-place }()
			return in.fetch(ctx, chunk)
		})
	}
	err := pulls.Wait()
	if err == nil || errors.Is(err, ErrUnreachable) && len(in.gathered.items) > 0 { // the next offer goes on from there
		err = cmp.Or(in.put(in.gathered.items, &in.gathered.memory), err)
	}
	return err
}

// reassure tells the sender that its batch is still wanted, for as long as this node makes headway. It
// cannot see that of a pull from a source, of a long reply, or of a replay. The result stops it.
func (in *intake) reassure(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	calls.Go(func() {
		for seen := in.headway.Load(); beat.Sleep(ctx, reassureEvery) == nil; {
			if now := in.headway.Load(); now != seen {
				seen = now
				if err := in.pullNothing(ctx); errors.Is(err, transport.ErrReset) {
					return
				}
			}
		}
	})
	return func() {
		cancel()
		calls.Wait()
	}
}

func (in *intake) pullNothing(ctx context.Context) error {
	ask := transport.Ask{Body: append(in.ticket.request(TypeCollect), byte(TypePull)), Class: transport.Urgent, Limit: 1}
	_, err := in.endpoint.Do(ctx, in.sources[0], ask)
	return err
}

// fetch gets items from a named peer for as long as that goes well, and the
// rest from the sender.
func (in *intake) fetch(ctx context.Context, entries []entry) error {
	for source := int(entries[0].source); len(entries) > 0; {
		timeout := in.timeout
		if !in.usable(source) {
			source, timeout = 0, senderTimeout
		}
		var refusal error
		before := len(entries)
		err := whileBusy(ctx, timeout, func() error {
			return in.read(ctx, source, entries, timeout, func(v item.Verified, memory *slab.Bytes) error {
				i := slices.IndexFunc(entries, func(e entry) bool { return e.key == v.Item().Key })
				if i < 0 {
					return fmt.Errorf("%w: %v was not asked for", item.ErrInvalid, v.Item().Key)
				}
				copy(entries[1:], entries[:i]) // they usually come in order
				entries, refusal = entries[1:], in.keep(v, memory)
				return refusal
			})
		})
		switch {
		case refusal != nil:
			return refusal
		case len(entries) < before && (err == nil || errors.Is(err, wire.ErrTooManyBlobs)):
		case source == 0:
			if errors.Is(err, fetch.ErrGaveWay) {
				in.rivals.lagged(in.sources[0].Addr)
			}
			return blame(cmp.Or(err, errWithheld))
		default:
			in.mu.Lock()
			in.poor.set(source)
			in.mu.Unlock()
		}
	}
	return nil
}

func (in *intake) usable(source int) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return source > 0 && !in.poor.has(source) && in.knows(in.sources[source])
}

// read makes one pull, and gives each item that passes to keep.
func (in *intake) read(ctx context.Context, source int, entries []entry, timeout time.Duration, keep func(item.Verified, *slab.Bytes) error) error {
	turn, shared := fetch.Turn{Of: in.large}, fetch.Turn{Of: in.shared}
	defer turn.End()
	defer shared.End()
	var (
		memory  slab.Bytes
		sender  = in.sources[0].Addr
		hasTurn atomic.Bool
	)
	b := fetch.Batch{
		Ask: transport.Ask{Class: in.class, Limit: pullBytes}, Stored: in.stored, Large: cmp.Or(in.shared, in.large),
		Memory: &memory, Each: func(v item.Verified) error { return keep(v, &memory) }, Received: &in.headway,
		Pace: fetch.Pace{Bytes: minProgress, Interval: timeout, Pressed: func() bool { return hasTurn.Load() && in.rivals.press(sender) }},
		BeforeGrowth: func(ctx context.Context) error {
			defer in.rivals.wait(sender)()
			if err := turn.Await(ctx); err != nil {
				return err
			}
			shared.Seize()
			hasTurn.Store(true)
			return nil
		},
	}
	if source == 0 {
		b.Ask.Body = encodePick(entries)
	} else {
		b.Ask.Body = encodePull(entries)
	}
	if entries[0].long {
		b.Ask.Limit = transport.MaxReply
		if err := b.BeforeGrowth(ctx); err != nil {
			return err
		}
	}
	return in.Items(ctx, func(ctx context.Context, ask transport.Ask) (*transport.Stream, error) {
		if source == 0 {
			ask.Body = append(in.ticket.request(TypeCollect), ask.Body...)
		}
		return in.endpoint.Open(ctx, in.sources[source], ask), nil
	}, b)
}

// keep gathers an item, and stores all that are gathered if they grow too large.
func (in *intake) keep(v item.Verified, memory *slab.Bytes) error {
	var flush heap
	in.headway.Add(1)
	in.mu.Lock()
	h := &in.gathered
	h.memory.Adopt(memory)
	if h.add(v); h.size >= min(max(maxGathered/int(in.running.Load()), pullBytes), flushBytes) {
		flush, *h = *h, heap{items: make([]item.Verified, 0, len(h.items))}
	}
	in.mu.Unlock()
	if flush.items == nil {
		return nil
	}
	return in.put(flush.items, &flush.memory)
}

// blame turns a failure to fetch from a sender into a refusal.
func blame(err error) error {
	for _, junk := range []error{item.ErrInvalid, item.ErrUnsupported, history.ErrInvalid, history.ErrConflict, codec.ErrMalformed} {
		if errors.Is(err, junk) {
			return fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreachable, err)
}

// whileBusy repeats a call to a node that has no room for the reply yet.
func whileBusy(ctx context.Context, timeout time.Duration, call func() error) error {
	giveUp := time.Now().Add(timeout)
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		if err := call(); !errors.Is(err, transport.ErrBusy) || time.Now().After(giveUp) {
			return err
		}
		if err := beat.Sleep(ctx, pause+rand.N(pause)); err != nil {
			return err
		}
	}
}
