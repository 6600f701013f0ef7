package census

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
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
	// Source, if not nil, is the archive node that gave Final.
	Source history.Feed
}

// Check takes a census, and fills in its Problems. If it finds any, it takes
// another after the grace, and returns that one with those that have lasted.
func (t *Taker) Check(ctx context.Context, l Limits) (*Census, error) {
	first, err := t.look(ctx, l, nil)
	if err != nil {
		return nil, err
	}
	if len(first.Problems) == 0 && first.fresh && !first.overloaded || l.Grace == 0 {
		return first.verdict(l)
	}
	if err := beat.Sleep(ctx, l.Grace); err != nil {
		return nil, err
	}
	second, err := t.look(ctx, l, first)
	if err != nil {
		return nil, err
	}
	return second.verdict(l)
}

// look takes a census with its problems. It leaves out what may have been on its way since an earlier one, if there is one.
func (t *Taker) look(ctx context.Context, l Limits, before *Census) (*Census, error) {
	now, err := t.take(ctx, scope{from: l.From}, cmp.Or(before, &Census{}).Incomplete)
	if err != nil {
		return nil, err
	}
	before = cmp.Or(before, now)
	final := l.Final
	if l.Source != nil { // The chain has grown during the census.
		if final, now.forked, err = t.compare(ctx, l.Source); err != nil {
			return nil, err
		}
	}
	if final > 0 { // Whoever knows less than the peers cannot tell that they know all.
		now.fresh, now.told = final > before.Newest, final
	}
	now.Problems = problems(before, now, l)
	return now, nil
}

// compare returns the size of an archive node's history, and whether the peers' is shown to be another.
func (t *Taker) compare(ctx context.Context, source history.Feed) (size uint64, forked bool, err error) {
	checkpoint, err := source.Checkpoint(ctx)
	if err != nil {
		return 0, false, fmt.Errorf("asking --source for its checkpoint: %w", err)
	}
	peers := t.Anchor()
	node, err := t.root.Anchor().Other(checkpoint)
	if err != nil {
		return 0, false, fmt.Errorf("the checkpoint of --source: %w", err)
	}
	if _, err = peers.Newer(node); err == nil && node.Size() > peers.Size() { // They may share no peak.
		_, err = peers.Frontier().LastHeader(ctx, source)
	}
	if forked = errors.Is(err, history.ErrConflict) || errors.Is(err, history.ErrInvalid); err != nil && !forked {
		return 0, false, fmt.Errorf("comparing --source with the peers: %w", err)
	}
	return node.Size(), forked, nil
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
	case !c.fresh && c.told > 0:
		return nil, fmt.Errorf("%w: no problem shows, but --source or --newest ends at block %d, and the peers know of block %d, so it cannot tell if later ones are lost", ErrUnclear, c.told-1, c.Newest)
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
	if now.forked {
		add("lost", "the peers hold another history than --source; find out which the attesters signed first")
	}
	if len(lost) > 0 {
		add("lost", "blocks of which no copy was found: %s%s", some(lost.Len(), lost), caveat)
	}
	// A shard that was sound at the first census has lost locators only if they are of a block that was final then.
	shards := now.LostLocators
	if len(now.Incomplete) == 0 || now.Incomplete[0] > before.Newest {
		shards = common(before.short(), shards)
	}
	if len(shards) > 0 {
		add("lost", "shards that lost locators: %s%s", some(uint64(len(shards)), shards), caveat)
	}
	if lost := provedBy(now.lostIndex, before.Newest); len(lost) > 0 && !l.NoIndex {
		add("lost", "pages and tiles of the index of which no copy was found: %d, of blocks %v%s", lost.Len(), bridged(lost.Span()), caveat)
	}
	if lost := provedBy(now.lostEpochs, before.Newest); len(lost) > 0 {
		add("lost", "epochs whose header hashes were not found: %d, which end in blocks %v%s", lost.Len(), bridged(lost.Span()), caveat)
	}
	if unproven := lasted(now.Unproven); len(unproven) > 0 {
		add("scarce", "blocks that peers claim, and none showed in time: %s; keep slow peers running, and run a bridge if this lasts", some(unproven.Len(), unproven))
	}
	if len(now.Scarce) > 0 { // whose items a bridge has finished placing
		add("scarce", "shards on fewer than %d hosts: %s", item.Quorum, some(uint64(len(now.Scarce)), now.Scarce))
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

// provedBy returns those of some items whose blocks are no newer than one.
func provedBy(items expected.Set, newest uint64) expected.Set {
	old := expected.Set{}
	for list, positions := range items {
		if positions = positions.Within(list.Of(blockset.Through(0, newest))); len(positions) > 0 {
			old[list] = positions
		}
	}
	return old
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

// short returns, in order, the shards that are scarce, have lost locators, or have a block of which no copy was shown.
func (c *Census) short() []item.Shard {
	shards := slices.AppendSeq(slices.Concat(c.Scarce, c.LostLocators), shardsOf(c.found.sharding, c.Lost.Union(c.Unproven)))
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
