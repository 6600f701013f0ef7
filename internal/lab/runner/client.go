package runner

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A client is the product's light client, and the [fetch.Observer] that watches it.
type client struct {
	*light.Client
	run   *run
	addr  netip.AddrPort
	meter *meter

	mu      sync.Mutex // also guards each of its attempts
	dropped map[netip.AddrPort]bool
	// disputed has those that have had a fork check. The lab signs one history, so no other call may follow it.
	disputed map[netip.AddrPort]bool
	// undetected has the invalid replies whose senders it has yet to drop, where a fetch's end is not the time
	// to judge: those to index queries, whose fetches overlap, and those whose senders are having a fork check.
	undetected []pending
}

// A pending reply counts as detected only if its sender is dropped by due. A later ban would be for another lie.
type pending struct {
	record.Entry // an Invalid or a Suspect
	peer         netip.AddrPort
	detected     *bool // in the entry
	due          time.Time
}

func pendingInvalid(i record.Invalid, due time.Time) pending {
	return pending{record.Entry{Invalid: &i}, i.Peer, &i.Detected, due}
}

// An attempt is what the observer has seen of one request, whose context carries it.
type attempt struct {
	spent record.Spent
	// fetching is the time that has gone into fetches.
	fetching   record.MS
	invalid    []record.Invalid // in the fetches that are under way
	suspects   []openSuspect    // likewise
	block      uint64
	indexQuery bool
}

type attemptKey struct{}

// attemptOf returns a spare attempt for the client's own upkeep, which belongs to no request.
func attemptOf(ctx context.Context) *attempt {
	if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {
		return a
	}
	return &attempt{}
}

func (r *run) newClient(addr netip.AddrPort) (*client, error) {
	conn, err := r.world.Listen(addr, netsim.Client)
	if err != nil {
		return nil, err
	}
	conn.BehindRouter()
	c := &client{run: r, addr: addr, meter: newMeter(conn), dropped: map[netip.AddrPort]bool{}, disputed: map[netip.AddrPort]bool{}}
	c.Client = light.New(light.Config{Root: r.root(), Conn: c.meter, Observer: c})
	return c, nil
}

// Close ends the client, and records the invalid replies that it never detected.
func (c *client) Close() error {
	err := c.Client.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.undetected {
		c.run.history.Add(p.Entry)
	}
	c.undetected = nil
	return err
}

// trace makes a request, and fills in its outcome. It fails only if ctx ends.
func (c *client) trace(ctx context.Context, g goal, req *record.Request) error {
	a := &attempt{block: req.Block, indexQuery: g.indexQuery != nil}
	c.meter.begin()
	req.Sent = c.run.history.Time(time.Now())
	asking, cancel := context.WithTimeout(context.WithValue(ctx, attemptKey{}, a), c.run.plan.Deadline.Duration())
	result, err := g.ask(asking, c)
	cancel()
	found := c.run.history.Time(time.Now())
	if err == nil {
		req.Digest, err = digest(ctx, result, req.Tracer)
	}
	if list, ok := result.(listing); ok {
		req.Entries = len(list)
	}
	if absence, ok := errors.AsType[*query.Absence](err); ok {
		req.Through = &absence.Through
	}
	if refusal, ok := errors.AsType[*query.Refusal](err); ok {
		req.Refusal, req.Detail = string(refusal.Reason), refusal.Detail
	} else if err != nil {
		req.Refusal, req.Detail = "error", err.Error()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	req.Spent = a.spent
	req.Spent.Lag, req.Spent.Trace = req.Sent-req.Due, c.run.history.Time(time.Now())-found
	req.Late = max(req.Spent.Lag, record.Millis(c.meter.TakeLateness()))
	req.Spent.Holders += found - req.Sent - a.fetching // waits before and between fetches
	return ctx.Err()
}

// digest returns the start of the SHA-256 of a result's trace.
func digest(ctx context.Context, result result, tracerName string) (string, error) {
	t, err := tracer.New(tracerName, nil)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	if err := result.WriteTrace(ctx, hash, t); err != nil {
		return "", err
	}
	return hex.EncodeToString(hash.Sum(nil)[:12]), nil
}

func (c *client) contact(peer transport.Contact) record.Contact {
	return record.Contact{Client: c.addr, Peer: peer.Addr, Honest: c.run.fleet.IsHonest(peer.Addr)}
}

// Asked implements [fetch.Observer].
func (c *client) Asked(ctx context.Context, peer transport.Contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count(ctx, peer, c.dropped[peer.Addr] || c.disputed[peer.Addr])
}

// count notes a call. It needs c.mu.
func (c *client) count(ctx context.Context, peer transport.Contact, forbidden bool) {
	attemptOf(ctx).spent.Asked++
	if forbidden {
		c.run.history.Add(record.Entry{Reasked: new(c.contact(peer))})
	}
}

// Consumed implements [fetch.Observer]. It compares each part with the chain's own.
func (c *client) Consumed(ctx context.Context, got fetch.Consumption) {
	c.mu.Lock()
	attemptOf(ctx).spent.Used += got.Size
	c.mu.Unlock()
	if c.run.archive == nil {
		c.suspect(ctx, got)
		return
	}
	if got.Question != nil && !got.Broken {
		c.judgeAnswer(ctx, got)
		return
	}
	_, block, _ := c.run.truth.Find(got.Key)
	if !got.Broken && c.run.truth.HasPart(got.Key, got.Index, got.Part) &&
		(got.Index > 0 || !c.run.headers.Wrong(ctx, block, got.Known, got.Proof)) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a := attemptOf(ctx)
	invalid := record.Invalid{Contact: c.contact(got.From), Item: got.Key.String()}
	if a.indexQuery {
		c.undetected = append(c.undetected, pendingInvalid(invalid, c.due(0)))
	} else if !slices.ContainsFunc(a.invalid, func(i record.Invalid) bool { return i.Peer == got.From.Addr && !i.Detected }) {
		a.invalid = append(a.invalid, invalid)
	}
}

// due returns when a ban that takes some wait must have come. A check takes no time on a simulated clock.
func (c *client) due(wait time.Duration) time.Time {
	if !c.run.world.Simulated() {
		wait += c.run.plan.Deadline.Duration()
	}
	return time.Now().Add(wait)
}

// Disputed implements [fetch.Observer]. The peer's replies in this fetch count as detected if it is dropped by the end of its fork check.
func (c *client) Disputed(ctx context.Context, peer transport.Contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count(ctx, peer, c.dropped[peer.Addr])
	c.disputed[peer.Addr] = true
	a, due := attemptOf(ctx), c.due(fetch.ForkCheckTime)
	if a.indexQuery {
		for i, p := range c.undetected {
			if p.peer == peer.Addr && !time.Now().After(p.due) {
				c.undetected[i].due = due
			}
		}
	}
	a.invalid = slices.DeleteFunc(a.invalid, func(i record.Invalid) bool {
		heard := i.Peer == peer.Addr && !i.Detected
		if heard {
			c.undetected = append(c.undetected, pendingInvalid(i, due))
		}
		return heard
	})
	a.suspects = slices.DeleteFunc(a.suspects, func(s openSuspect) bool {
		heard := s.Peer == peer.Addr && !s.Detected
		if heard {
			c.undetected = append(c.undetected, pending{record.Entry{Suspect: &s.Suspect}, s.Peer, &s.Detected, due})
		}
		return heard
	})
}

// Banned implements [fetch.Observer].
func (c *client) Banned(ctx context.Context, peer transport.Contact, why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropped[peer.Addr] = true
	c.run.history.Add(record.Entry{Ban: &record.Ban{Contact: c.contact(peer), Why: why.Error()}})
	c.undetected = slices.DeleteFunc(c.undetected, func(p pending) bool {
		if p.peer == peer.Addr {
			*p.detected = !time.Now().After(p.due)
			c.run.history.Add(p.Entry)
		}
		return p.peer == peer.Addr
	})
	a := attemptOf(ctx)
	for i := range a.invalid {
		if a.invalid[i].Peer == peer.Addr {
			a.invalid[i].Detected = true
		}
	}
	for i := range a.suspects {
		if a.suspects[i].Peer == peer.Addr {
			a.suspects[i].Detected = true
		}
	}
}

// Fetched implements [fetch.Observer].
func (c *client) Fetched(ctx context.Context, key item.Key, t fetch.Timing, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := attemptOf(ctx)
	// The index is searched beside a late locator, so another fetch may be in the middle of a check.
	a.invalid = slices.DeleteFunc(a.invalid, func(invalid record.Invalid) bool {
		ended := invalid.Item == key.String()
		if ended {
			c.run.history.Add(record.Entry{Invalid: &invalid})
		}
		return ended
	})
	a.suspects = slices.DeleteFunc(a.suspects, func(s openSuspect) bool {
		if s.key == key {
			c.run.history.Add(record.Entry{Suspect: &s.Suspect})
		}
		return s.key == key
	})
	a.fetching += record.Millis(t.Done)
	a.spent.Bytes += t.Bytes
	if key.Kind == item.Locator {
		a.spent.Locator += record.Millis(t.Done)
		return
	}
	// A step that was never reached has the time zero, and took all that was left.
	reached := func(at time.Duration) time.Duration {
		if at == 0 {
			return t.Done
		}
		return at
	}
	found := reached(t.Found)
	firstByte := max(found, reached(t.FirstByte))
	verifying := min(t.Verifying, t.Done-firstByte)
	a.spent.Holders += record.Millis(found)
	a.spent.FirstByte += record.Millis(firstByte - found)
	a.spent.Transfer += record.Millis(t.Done - firstByte - verifying)
	a.spent.Verify += record.Millis(verifying)
}
