package census

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Problem is one reason for which a network fails a check.
type Problem struct {
	// Kind is "lost", "scarce", "stale" or "full".
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// Limits says what a check lets pass.
type Limits struct {
	// From is the first block that the network is meant to have. Zero means 1.
	From uint64
	// MaxAge is the longest time without a new checkpoint. Zero allows any.
	MaxAge time.Duration
	// Grace is how long a block or a copy may be missing. A bridge and repair are seldom idle.
	Grace time.Duration
	// NoIndex says that the network is not meant to have every page and tile.
	NoIndex bool
	// BesidePeer takes the word of holders and dialers that strangers can reach a copy, where the census shares its address with a peer.
	BesidePeer bool
	// Seen is the most blocks that an earlier check has found under a checkpoint, or zero.
	Seen uint64
	// Final is the size of the chain's history by the archive node or the operator, or zero if that is unknown.
	Final uint64
}

// Check takes a census, and fills in its Problems. If it finds any, it takes
// another after the grace, and returns that one with those that have lasted.
func (t *Taker) Check(ctx context.Context, l Limits) (*Census, error) {
	first, err := t.take(ctx, scope{from: l.From}, nil)
	if err != nil {
		return nil, err
	}
	first.fresh = first.fresh || l.Final > 0
	if first.Problems = problems(first, first, l); len(first.Problems) == 0 && first.fresh && !first.overloaded || l.Grace == 0 {
		return first.verdict(l)
	}
	if err := beat.Sleep(ctx, l.Grace); err != nil {
		return nil, err
	}
	second, err := t.take(ctx, scope{from: l.From}, first.Incomplete)
	if err != nil {
		return nil, err
	}
	second.fresh = second.fresh || l.Final > 0
	second.Problems = problems(first, second, l)
	return second.verdict(l)
}

// verdict returns a checked census, unless its problems rest on the word of a minority, or on what cannot be seen from here.
func (c *Census) verdict(l Limits) (*Census, error) {
	if len(c.Problems) > 0 && 2*c.Unheard > c.Peers {
		return nil, fmt.Errorf("%w: %d of %d peers fell silent or were busy", ErrUnclear, c.Unheard, c.Peers)
	}
	if len(c.Problems) == 1 && c.Problems[0].Kind == "scarce" && c.maybeScarce == len(c.Scarce) && len(c.Unproven) == 0 {
		return nil, fmt.Errorf("%w: %s can be on %d hosts only with %s",
			ErrUnclear, plural(uint64(c.maybeScarce), "shard"), item.Quorum, strings.Join(c.uncounted(), ", and "))
	}
	switch {
	case len(c.Problems) > 0:
	case !c.fresh:
		return nil, fmt.Errorf("%w: no problem shows, but %s; name the archive node with --source, or run a bridge that follows the chain", ErrUnclear, c.freshnessNote())
	case c.overloaded:
		return nil, fmt.Errorf("%w: %s", ErrUnclear, overloadNote)
	case c.besidePeer && !l.BesidePeer:
		return nil, fmt.Errorf("%w: no problem shows, but %s; or add --beside-peer to take the holders' word", ErrUnclear, besidePeerNote)
	}
	return c, nil
}

// problems returns what is wrong in a census, apart from what may have been on its way since an earlier one.
func problems(before, now *Census, l Limits) []Problem {
	found := []Problem{}
	add := func(kind, format string, args ...any) {
		found = append(found, Problem{kind, fmt.Sprintf(format, args...)})
	}
	// Only a block that has become final since the first census may still be on its way.
	lasted := func(missing blockset.Set) blockset.Set {
		return missing.Within(blockset.Range{To: max(before.Newest+1, l.Final)})
	}
	lost, late := lasted(now.Lost), lasted(now.unstored(l.From))
	var caveat string
	if now.late > 0 {
		caveat = fmt.Sprintf("; they may be on %s that did not answer in time", plural(uint64(now.late), "peer"))
	}
	if now.Newest+1 < l.Seen {
		add("lost", "an earlier check saw final blocks up to %d, and the peers now know of none after %d; "+
			"run a bridge that follows the chain, or if the chain itself was put back, name a new --state folder", l.Seen-1, now.Newest)
	}
	if now.Newest+1 < l.Final {
		add("stale", "blocks up to %d are final, and the peers know of none after %d; run a bridge that follows the chain", l.Final-1, now.Newest)
	}
	if len(lost) > 0 {
		add("lost", "blocks of which no copy was found: %s%s", some(lost.Len(), lost), caveat)
	}
	if shards := common(before.LostLocators, now.LostLocators); len(shards) > 0 {
		add("lost", "shards that lost locators: %s%s", some(uint64(len(shards)), shards), caveat)
	}
	if lost := now.lostIndex.Common(before.MissingIndex(blockset.Of(blockset.Through(0, before.Newest)))); len(lost) > 0 && !l.NoIndex {
		add("lost", "pages and tiles of the index of which no copy was found: %d, of blocks %v%s", lost.Len(), bridged(lost.Span()), caveat)
	}
	if unproven := lasted(now.Unproven); len(unproven) > 0 {
		add("scarce", "blocks that peers claim, and none showed in time: %s; keep slow peers running, and run a bridge if this lasts", some(unproven.Len(), unproven))
	}
	if shards := common(before.short(), now.Scarce); len(shards) > 0 {
		add("scarce", "shards on fewer than %d hosts: %s", item.Quorum, some(uint64(len(shards)), shards))
	}
	if len(late) > 0 {
		if caveat == "" && late[0].From < now.First() {
			caveat = "; only for a network that is meant to begin later, name its first block with --from"
		}
		add("stale", "final blocks that are not stored: %s%s", some(late.Len(), late), caveat)
	}
	if late := blockset.Of(before.unindexed).Within(now.unindexed); len(late) > 0 && !l.NoIndex {
		add("stale", "stored blocks that are not in the index: %s", some(late.Len(), late))
	}
	if before.lacksIndex && now.lacksIndex && !l.NoIndex {
		add("lost", "no index was found, so clients are refused most state; run a bridge over all blocks, or add --no-index if the network is meant to give only traces")
	}
	if l.MaxAge > 0 && now.quiet() > l.MaxAge {
		add("stale", "no new checkpoint for %v; check the bridge and its archive node", now.quiet())
	}
	if before.full() && now.full() {
		add("full", "a new block needs %d hosts with room, and it can have %d", item.Quorum, now.HostsWithRoom)
	} else if written := now.Stored.To > before.Stored.To && len(lost)+len(late) == 0; now.mostlyFull() && !written {
		add("full", "%d hosts have no room, and only a write can show whether the %d that claim some have it", now.fullHosts, now.HostsWithRoom)
	}
	return found
}

// bridged returns the range with which a bridge places the pages and tiles of some blocks.
func bridged(blocks blockset.Range) blockset.Range {
	return blockset.Range{From: max(blocks.From, 1), To: max(blocks.To, 2)}
}

// behind returns the final blocks after the last that was found. Block 0 is never stored.
func (c *Census) behind() blockset.Range { return blockset.Through(max(c.Stored.To, 1), c.Newest) }

// unstored returns the final blocks from some number on that lie before or after all that the network has been given.
func (c *Census) unstored(from uint64) blockset.Set {
	return blockset.Of(blockset.Range{From: 1, To: c.First()}, c.behind()).Within(blockset.Through(from, c.Newest))
}

// short returns, in order, the shards that are scarce, or have a block of which no copy was shown.
func (c *Census) short() []item.Shard {
	shards := slices.AppendSeq(slices.Clone(c.Scarce), shardsOf(c.found.sharding, c.Lost.Union(c.Unproven)))
	return slices.Compact(slices.Sorted(slices.Values(shards)))
}

func (c *Census) quiet() time.Duration { return time.Duration(c.QuietSeconds) * time.Second }

func (c *Census) full() bool { return c.HostsWithRoom < item.Quorum }

// mostlyFull reports whether the hosts that claim room are a minority, which may be lying.
func (c *Census) mostlyFull() bool { return c.fullHosts > c.HostsWithRoom }

// common returns the shards that are in both of two ordered lists.
func common(a, b []item.Shard) []item.Shard {
	return slices.DeleteFunc(slices.Clone(a), func(s item.Shard) bool {
		_, found := slices.BinarySearch(b, s)
		return !found
	})
}
