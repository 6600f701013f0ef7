package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/transport"
)

const (
	// downlink is the speed that a client's own link is taken to have, in
	// bytes a second. More holders cannot make a fetch faster than that.
	downlink = 50_000_000 / 8
	// margin is the least gain for which work is moved, and the least time
	// by which a first byte may be late.
	margin = 15 * time.Millisecond
	// Each silent transfer past the second holds the next hedge back by hedgeStep.
	hedgeStep   = 80 * time.Millisecond
	maxPatience = 1500 * time.Millisecond
	// usualLateness is what losses and slow peers alone make of the mean.
	usualLateness = 50 * time.Millisecond
	// contestedPeers busy peers show a crowd. One or two may be slow, or lying.
	contestedPeers = 3
	// farRTT is the round trip from which a transfer is insured.
	farRTT = 80 * time.Millisecond
	// never stands for the finishing time of a transfer that is overdue.
	never = time.Hour
	// crawl is the finishing time past which a fetch looks for more holders.
	crawl = 2 * time.Second
)

func timeFor(bytes, speed int) time.Duration {
	return min(time.Duration(bytes)*time.Second/time.Duration(max(speed, 1)), never)
}

// size returns the bytes in a span, by a holder's own account.
func (h *holder) size(s span) (bytes int) {
	for _, n := range h.Sizes[min(s.from, len(h.Sizes)):min(s.to, len(h.Sizes))] {
		bytes += n
	}
	return bytes
}

// cost returns how long a holder would take over a new request of this size.
func (h *holder) cost(bytes int) time.Duration {
	return h.promise(bytes, h.rtt+h.Wait).until(1)
}

// promise is the outlook of a reply that begins after a delay, by the holder's word.
func (h *holder) promise(bytes int, delay time.Duration) outlook {
	return outlook{delay: delay, speed: min(h.Speed, downlink), total: bytes, flight: h.flight, pulled: delay + h.rtt}
}

// An outlook predicts when a transfer will have delivered some of its parts.
type outlook struct {
	delay    time.Duration // before bytes flow on
	speed    int
	total    int // bytes in the whole reply
	received int
	// Bytes past the first flight are pulled as that arrives, so none comes before pulled.
	flight int
	pulled time.Duration
}

// until returns the time until the first share of the reply, from 0 to 1, has come.
func (o outlook) until(share float64) time.Duration {
	left := o.left(share)
	took := o.delay + timeFor(left, o.speed)
	if past := min(left, left+o.received-o.flight); past > 0 {
		took = max(took, o.pulled+timeFor(past, o.speed))
	}
	return min(took, never)
}

func (o outlook) left(share float64) int { return max(int(share*float64(o.total))-o.received, 0) }

// judge goes by the holder's word at first, and then by what it does.
func judge(h *holder, asked span, age time.Duration, p transport.Progress, now time.Time, slack time.Duration) outlook {
	if p.Total == 0 {
		expected := h.rtt + min(h.Wait, crawl)
		if age > expected+h.rtt/8+slack {
			return h.promise(h.size(asked), never)
		}
		return h.promise(h.size(asked), max(expected-age, 0))
	}
	o := h.promise(p.Total, now.Sub(p.Last))
	o.received, o.pulled = p.Received, p.First.Add(h.rtt).Sub(now)
	if flowing := now.Sub(p.First); flowing > slack {
		// The first piece took none of that time, and would make a drip look like a slow line.
		o.speed = int(float64(max(p.Received-transport.MaxDatagram, 0)) / flowing.Seconds())
	}
	return o
}

// share returns how much of a transfer's reply lies before part end.
func share(by *holder, asked span, end int) float64 {
	return float64(by.size(span{asked.from, end})+1) / float64(by.size(asked)+1)
}

// split finds where a holder should take over the rest of a transfer, so that
// the later of the two finishes soonest. Waiting for both is a risk, which must gain the margin.
func split(t *transfer, o outlook, h *holder) (at int, finish time.Duration) {
	whole, before, rest := h.size(t.asked)+1, h.size(span{t.asked.from, t.wanted.from}), h.size(t.wanted)
	alone := h.cost(rest)
	at, finish = t.wanted.from, alone
	for i := t.wanted.from + 1; i < min(t.wanted.to, len(h.Sizes)); i++ {
		before, rest = before+h.Sizes[i-1], rest-h.Sizes[i-1]
		if both := max(o.until(float64(before+1)/float64(whole)), h.cost(rest)); both < min(finish, alone-margin) {
			at, finish = i, both
		}
	}
	return at, finish
}

// plan gives missing parts to idle holders, and moves parts from the transfer
// that would finish last while that helps. It reports whether the fetch is
// set to finish soon.
func (r *run) plan(now time.Time) bool {
	r.trim()
	for {
		gap, ok := r.gap()
		if !ok {
			break
		}
		h := r.cheapest(gap)
		if h == nil {
			return false
		}
		r.begin(h, gap, now)
	}
	// No other holder would mend a slow link of our own, or one that other fetches share.
	sharing := max(1, int(r.f.transfers.Load())) * r.f.cfg.Endpoint.Strain()
	backlog := r.backlog()
	if r.contested() || r.bulk {
		backlog = max(backlog, crowded)
	}
	slack := margin*time.Duration(sharing) + r.patience(backlog)
	for {
		last, o, finish, left := r.slowest(now, slack)
		if last == nil {
			return true
		}
		var thief *holder
		at, best := 0, finish-slack-finish/16
		for _, h := range r.holders {
			if h.idle() {
				if i, f := split(last, o, h); max(f, timeFor(left, downlink/sharing)) < best {
					thief, at, best = h, i, f
				}
			}
		}
		if thief == nil {
			if backlog < crowded {
				r.insure(now, sharing)
			}
			return finish < crawl+slack
		}
		if r.begin(thief, span{at, last.wanted.to}, now) {
			if last.spare = at == last.wanted.from; !last.spare {
				last.wanted.to = at
			}
		}
	}
}

// contested reports whether a crowd wants the item. Parts that are sent twice then keep others waiting.
func (r *run) contested() bool {
	return r.want.ForCache || r.search != nil && r.search.count(later) >= contestedPeers
}

// patience returns how much later than usual a transfer may be before it is
// hedged. Several holders seldom stall together, so each that has sent nothing
// yet makes it likelier that the wait is a queue, which a hedge would lengthen.
func (r *run) patience(backlog time.Duration) time.Duration {
	var silent time.Duration
	for _, t := range r.transfers {
		if t.stream.Progress().Total == 0 {
			silent++
		}
	}
	queue := max(2*backlog, r.f.cfg.Endpoint.Lateness()-usualLateness)
	return min(queue+max(silent-2, 0)*hedgeStep, maxPatience)
}

// insure has a second holder send the same parts as a far one, before that one
// has had time to fail. Where a round trip takes much longer than the bytes
// do, finding out first would cost more than receiving them twice.
func (r *run) insure(now time.Time, sharing int) {
	for _, t := range slices.Clone(r.transfers) {
		size := t.holder.size(t.wanted)
		if t.spare || t.insured || t.holder.rtt < max(farRTT, 2*timeFor(size, downlink/sharing)) || t.stream.Progress().Total > 0 {
			continue
		}
		// A holder with a queue has no bytes to spare.
		if h := r.cheapest(t.wanted); h != nil && h.Wait < margin && r.begin(h, t.wanted, now) {
			t.insured, r.transfers[len(r.transfers)-1].spare = true, true
		}
	}
}

// trim moves each transfer past the parts that have come, and stops those with none left.
func (r *run) trim() {
	for _, t := range slices.Clone(r.transfers) {
		t.wanted.to = min(t.wanted.to, r.end)
		for t.wanted.from < t.wanted.to && r.has(t.wanted.from) {
			t.wanted.from++
		}
		if t.wanted.from >= t.wanted.to {
			r.stop(t)
		}
	}
}

// gap returns the first run of parts that nobody is sending. Until the head
// tells how many parts there are, only the head itself can be a gap.
func (r *run) gap() (span, bool) {
	covered := func(i int) bool {
		return r.has(i) || slices.ContainsFunc(r.transfers, func(t *transfer) bool {
			return !t.spare && t.wanted.from <= i && i < t.wanted.to
		})
	}
	gap := span{r.next(), r.end}
	for gap.from < r.end && covered(gap.from) {
		if gap.from++; r.next() == 0 {
			return span{}, false
		}
	}
	for gap.to = gap.from; gap.to < r.end && !covered(gap.to); {
		gap.to++
	}
	return gap, gap.from < gap.to
}

func (r *run) cheapest(parts span) (best *holder) {
	for _, h := range r.holders {
		if h.idle() && (best == nil || h.cost(h.size(parts)) < best.cost(best.size(parts))) {
			best = h
		}
	}
	return best
}

// slowest returns the transfer that would finish last, and the bytes that all have left.
func (r *run) slowest(now time.Time, slack time.Duration) (last *transfer, o outlook, finish time.Duration, left int) {
	for _, t := range r.transfers {
		if t.spare {
			continue
		}
		view := judge(t.holder, t.asked, now.Sub(t.started), t.stream.Progress(), now, slack)
		wanted := share(t.holder, t.asked, t.wanted.to)
		// Bytes that keep coming after the parts should have ended are no progress.
		if view.received > 0 && view.left(wanted) == 0 {
			t.overdue = cmp.Or(t.overdue, now)
			view.delay = max(view.delay, now.Sub(t.overdue))
		}
		// A holder that claims a huge reply must not make the link look full.
		left += min(view.left(wanted), t.holder.size(t.wanted))
		if f := view.until(wanted); last == nil || f > finish {
			last, o, finish = t, view, f
		}
	}
	return last, o, finish, left
}
