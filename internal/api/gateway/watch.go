package gateway

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Limits on a watch for logs. They are go-ethereum's.
const maxTopics, maxAlternatives = 4, 1000

// An eventKind says what a watch reports. It is the first byte of a filter's ID, whose first digit must not be 0: some clients keep an ID as a number.
type eventKind byte

const (
	logEvents eventKind = 0x10 + iota
	hashEvents
	headEvents
)

// open is the last block of a watch that has no end.
const open = math.MaxUint64

// A watch is what a filter or a subscription reports.
type watch struct {
	kind    eventKind
	network history.Mark
	// first and last are the blocks whose events it reports. Those before firstNew were final when it was made, and are left out if its caller fetches them.
	first, firstNew, last uint64
	// from is where eth_getFilterLogs begins, or open for the newest block.
	from     uint64
	emitters []address
	topics   [][]hash
}

// watchOf returns the watch for a filter's logs, without its first block.
func watchOf(f logFilter) (watch, error) {
	w := watch{kind: logEvents, last: open, from: open, emitters: f.Address.list}
	longest := len(w.emitters)
	for _, t := range f.Topics {
		w.topics, longest = append(w.topics, t.list), max(longest, len(t.list))
	}
	if f.From != nil && f.From.number != nil {
		w.from = *f.From.number
	}
	if f.To != nil && f.To.number != nil {
		w.last = *f.To.number
	}
	switch {
	case f.BlockHash != nil || f.From != nil && f.From.hash != nil || f.To != nil && f.To.hash != nil:
		return w, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument: fromBlock and toBlock are numbers; give a hash as blockHash")
	case longest > maxAlternatives:
		return w, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument: a filter may have %d alternatives in each list", maxAlternatives)
	case w.from != open && w.from > w.last:
		return w, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid block range params")
	}
	return w, f.check()
}

func (w watch) filter(from, to uint64) query.Filter {
	return query.Filter{From: quantity(from), To: quantity(to), Emitters: w.emitters, Topics: w.topics}
}

func (w watch) sameLogs(other watch) bool {
	return w.from == other.from && w.last == other.last && slices.Equal(w.emitters, other.emitters) && slices.EqualFunc(w.topics, other.topics, slices.Equal)
}

// whole returns the filter for all logs of the watch's range.
func (w watch) whole() (f logFilter) {
	tag := func(block uint64) *BlockTag {
		if block == open {
			return &BlockTag{final: true}
		}
		return &BlockTag{number: &block}
	}
	f.From, f.To, f.Address.list = tag(w.from), tag(w.last), w.emitters
	for _, list := range w.topics {
		f.Topics = append(f.Topics, anyOf[hash]{list: list})
	}
	return f
}

// size returns about the memory that a subscription to the watch holds.
func (w watch) size() int {
	size := 256 + cap(w.emitters)*len(address{})
	for _, list := range w.topics {
		size += cap(list) * len(hash{})
	}
	return size
}

// nonceSize tells two callers' equal filters apart, and keeps a stranger from guessing one's ID.
const nonceSize = 12

// newID returns a filter's ID, which holds all of it. So no gateway has to remember the filter.
func (w watch) newID() chain.Bytes {
	id := make([]byte, 1+nonceSize)
	id[0] = byte(w.kind)
	_, _ = rand.Read(id[1:]) // it never fails
	// open is written as 0.
	for _, n := range []uint64{w.firstNew, w.last + 1, w.from + 1, uint64(len(w.emitters))} {
		id = binary.AppendUvarint(id, n)
	}
	for _, a := range w.emitters {
		id = append(id, a[:]...)
	}
	id = append(id, byte(len(w.topics)))
	for _, list := range w.topics {
		id = binary.AppendUvarint(id, uint64(len(list)))
		for _, topic := range list {
			id = append(id, topic[:]...)
		}
	}
	return codec.Seal(binary.AppendUvarint(binary.AppendUvarint(id, w.first), uint64(w.network)))
}

// watchIn reads a filter's ID.
func watchIn(id []byte) (w watch, ok bool) {
	r := codec.Unseal(id)
	w.kind = eventKind(r.Byte())
	r.Take(nonceSize)
	w.firstNew, w.last, w.from = r.Uvarint(), r.Uvarint()-1, r.Uvarint()-1
	w.emitters = make([]address, r.Int(maxAlternatives))
	for i := range w.emitters {
		r.Fill(w.emitters[i][:])
	}
	w.topics = make([][]hash, r.Int(maxTopics))
	for i := range w.topics {
		w.topics[i] = make([]hash, r.Int(maxAlternatives))
		for j := range w.topics[i] {
			r.Fill(w.topics[i][j][:])
		}
	}
	if w.first = w.firstNew; r.Len() > 0 { // an ID of an earlier release ends here
		w.first, w.network = r.Uvarint(), history.Mark(r.Uvarint())
	}
	return w, r.Finish() == nil && w.first > 0 && (w.kind == logEvents || w.kind == hashEvents)
}
