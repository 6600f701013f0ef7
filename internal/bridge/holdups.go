package bridge

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A holdup is what a parcel last waited for, for a person to read.
type holdup struct {
	primary  int
	since    time.Time // when it was handed over
	unstored bool
	cause    string
}

func (h *handover) note(unstored bool, cause string) {
	if h.holdup.since.IsZero() {
		h.holdup.since = time.Now()
	}
	h.holdup = holdup{h.to.primary, h.holdup.since, unstored, cause}
	h.holdups.Store(h, h.holdup)
}

// explain says what keeps a lot from being stored, or else from being settled.
func (h *handover) explain(c hearing, opinions map[transport.ID]opinion, stored bool) string {
	key, counting := c.records[0].Key, c.hosts(h.signers, c.counts)
	what := fmt.Sprintf("locators of shard %d", h.sharding.Of(key))
	if key.Kind != item.Locator {
		what = fmt.Sprint(key)
	}
	awaited := slices.IndexFunc(c.absent, func(peer transport.Contact) bool {
		o := opinions[peer.ID]
		return !o.is(passedOver) && (stored || c.inCore(peer) && !o.is(lagging))
	})
	switch {
	case counting < item.Quorum, stored && awaited < 0 && counting < item.Copies:
		return fmt.Sprintf("receipts for %s, which has %d, of which %d count", what, c.hosts(h.signers, func(*signer) bool { return true }), counting)
	case awaited >= 0:
		return fmt.Sprintf("%v to sign for %s, with the deputy's opinion at %d", c.absent[awaited].Addr, what, opinions[c.absent[awaited].ID])
	}
	return "samples or more of the core for " + what
}

// waitsFor tells of the oldest parcel that is not stored, or else of one that is not settled, or else of a partner that has not finished.
func (s *shuffler) waitsFor() string {
	var (
		oldest           holdup
		parcels, waiting int
	)
	for _, value := range s.holdups.Range {
		h := value.(holdup)
		if parcels++; h.unstored {
			waiting++
		}
		if parcels == 1 || h.unstored && !oldest.unstored || h.unstored == oldest.unstored && h.since.Before(oldest.since) {
			oldest = h
		}
	}
	if parcels > 0 {
		return fmt.Sprintf("%d parcels out, %d unstored: partner %d's waits for %s", parcels, waiting, oldest.primary, oldest.cause)
	}
	if busy := s.depot.unfinished(); len(busy) > 0 && s.journal.finished() {
		return fmt.Sprintf("%d partners have not finished, such as %d", len(busy), slices.Index(s.cfg.Partners, slices.MinFunc(busy, netip.AddrPort.Compare)))
	}
	return ""
}

var standings = [...]string{working: "working", slow: "slow", full: "full", down: "down", suspect: "suspect"}

// waitsFor tells of the peer that has most of the backfill left to take, among those on offer or behind.
func (pl *planner) waitsFor() string {
	peers := slices.Concat(pl.behind, pl.yielding)
	for _, o := range pl.offers {
		peers = append(peers, o.peer)
	}
	text := fmt.Sprintf("placing %d unstored lots, with %d to try again", pl.unstored[backfill], len(pl.parked))
	switch {
	case len(peers) > 0:
		p := slices.MaxFunc(peers, func(a, b *peer) int { return len(a.queues[backfill]) - len(b.queues[backfill]) })
		return fmt.Sprintf("%s: %d are queued for %v, which is %s", text, len(p.queues[backfill]), p.Addr, standings[p.standing])
	case pl.busy():
		return text
	}
	return ""
}

func joinWaits(waits ...string) string {
	return strings.Join(slices.DeleteFunc(waits, func(s string) bool { return s == "" }), " / ")
}
