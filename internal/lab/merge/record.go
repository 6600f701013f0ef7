// Package merge makes one history of the records of machines that shared a run.
package merge

import (
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// A Record is what one machine has recorded so far, in few bytes. Its two most
// numerous kinds of entry are kept as tables, without what the plan says already.
type Record struct {
	Version int `json:"version"`
	// Machine's clock is that of every entry. If Started, it reads zero when the traffic begins.
	Machine record.Machine `json:"machine"`
	Started bool           `json:"started"`
	Lives   int            `json:"lives"`
	// Killed says that its process had ended without a word, as when the kernel takes it for its memory.
	Killed bool `json:"killed,omitempty"`
	// Receipts counts the bridge's, and Signed the items in them.
	Receipts int `json:"receipts"`
	Signed   int `json:"signed"`
	// Refused counts the refusals of requests that have an answer.
	Refused int `json:"refused"`
	// Entries has the entries that are in neither table, in order.
	Entries []record.Entry `json:"entries"`
	// Answers has the workload's requests, and Digests the digests of those that were answered.
	Answers [answerColumns][]int64 `json:"answers"`
	Digests []byte                 `json:"digests"`
	// Reasons has each reason for a refusal, and Details the words of its first.
	Reasons []string `json:"reasons"`
	Details []string `json:"details"`
	// Stored has the slice's bundles that five hosts had signed for by the time that it counted as stored, in order.
	Stored [storedColumns][]int64 `json:"stored"`
}

// The columns of the tables. Those marked "step" hold the difference from the row above.
const (
	answerID      = iota // step
	answerRefusal        // 0, or 1 more than an index into Reasons
	answerFirst
	answerRepeat
	answerKB
	answerAsked
	answerPeers
	answerSentCost    // in costUnits
	answerArrivedCost // likewise
	answerLate        // in milliseconds, rounded up
	answerSpent       // and those after it, in the order of spentTimes, in ticks
	answerColumns     = answerSpent + 7
)

const (
	storedBlock = iota // step
	storedPrint
	storedColumns
)

const (
	tick        = record.MS(0.5)
	costUnit    = 250 // bytes
	digestBytes = 12
	// maxRecord bounds a record once it is decompressed.
	maxRecord = 1 << 30
)

func spentTimes(s *record.Spent) [answerColumns - answerSpent]*record.MS {
	return [...]*record.MS{&s.Lag, &s.Locator, &s.Holders, &s.FirstByte, &s.Transfer, &s.Verify, &s.Trace}
}

func (r *Record) add(e record.Entry) {
	switch {
	case e.Run != nil:
	case e.Receipt != nil:
		r.Receipts, r.Signed = r.Receipts+1, r.Signed+e.Receipt.Items
	case e.Stored != nil:
		addRow(r.Stored[:], int64(e.Stored.Block), int64(e.Stored.Print))
	case e.Request != nil && !e.Request.Probe:
		q := e.Request
		row := []int64{
			int64(q.ID), r.refusal(q), flag(q.First), flag(q.Repeat), int64(q.Spent.Bytes+500) / 1000, int64(q.Spent.Asked),
			int64(q.Cost.Peers), int64(q.Cost.SentBytes+costUnit/2) / costUnit, int64(q.Cost.ArrivedBytes+costUnit/2) / costUnit,
			int64(math.Ceil(float64(q.Late))),
		}
		for _, spent := range spentTimes(&q.Spent) {
			row = append(row, int64(math.Round(float64(*spent/tick))))
		}
		addRow(r.Answers[:], row...)
		if q.Digest != "" {
			digest, _ := hex.DecodeString(q.Digest) // a damaged one is a wrong answer
			r.Digests = append(r.Digests, append(digest, make([]byte, digestBytes)...)[:digestBytes]...)
		} else if q.By != workload.ByUnknown {
			r.Refused++
		}
	default:
		e.At = record.MS(math.Round(float64(e.At)))
		r.Entries = append(r.Entries, e)
	}
}

func (r *Record) refusal(q *record.Request) int64 {
	if q.Digest != "" {
		return 0
	}
	if !slices.Contains(r.Reasons, q.Refusal) {
		r.Reasons, r.Details = append(r.Reasons, q.Refusal), append(r.Details, q.Detail)
	}
	return int64(1 + slices.Index(r.Reasons, q.Refusal))
}

func addRow(table [][]int64, row ...int64) {
	for i, v := range row {
		table[i] = append(table[i], v)
	}
}

func flag(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// rebase has the record's times count from another moment.
func (r *Record) rebase(zero int64) {
	shift := r.Machine.Zero - zero
	for i := range r.Entries {
		r.Entries[i].At += record.MS(shift)
	}
	r.Machine.Zero = zero
}

// answers yields the table of answers, with all but the plan's fields filled in.
func (r *Record) answers(yield func(*record.Request) bool) {
	id, digests := 0, r.Digests
	for i, step := range r.Answers[answerID] {
		id += int(step)
		q := &record.Request{
			ID: id, First: r.Answers[answerFirst][i] != 0, Repeat: r.Answers[answerRepeat][i] != 0, Late: record.MS(r.Answers[answerLate][i]),
			Spent: record.Spent{Bytes: int(r.Answers[answerKB][i]) * 1000, Asked: int(r.Answers[answerAsked][i])},
			Cost: record.Cost{
				Peers:     int(r.Answers[answerPeers][i]),
				SentBytes: int(r.Answers[answerSentCost][i]) * costUnit, ArrivedBytes: int(r.Answers[answerArrivedCost][i]) * costUnit,
			},
		}
		if n := r.Answers[answerRefusal][i]; n > 0 {
			q.Refusal = r.Reasons[n-1]
		} else {
			q.Digest, digests = hex.EncodeToString(digests[:digestBytes]), digests[digestBytes:]
		}
		for column, spent := range spentTimes(&q.Spent) {
			*spent = record.MS(r.Answers[answerSpent+column][i]) * tick
		}
		if !yield(q) {
			return
		}
	}
}

// stored yields the block and the print of each stored bundle.
func (r *Record) stored(yield func(uint64, catalog.Print) bool) {
	var block int64
	for i, step := range r.Stored[storedBlock] {
		if block += step; !yield(uint64(block), catalog.Print(r.Stored[storedPrint][i])) {
			return
		}
	}
}

// finishTables is called once, after the last add. A slice's blocks lie at regular steps, so they take less room in order.
func (r *Record) finishTables() {
	prints := map[int64]int64{}
	for i, block := range r.Stored[storedBlock] {
		prints[block] = r.Stored[storedPrint][i]
	}
	clear(r.Stored[:])
	for _, block := range slices.Sorted(maps.Keys(prints)) {
		addRow(r.Stored[:], block, prints[block])
	}
	for _, column := range [][]int64{r.Answers[answerID], r.Stored[storedBlock]} {
		for i := len(column) - 1; i > 0; i-- {
			column[i] -= column[i-1]
		}
	}
}

// Encode writes the record as compressed JSON.
func (r *Record) Encode(out io.Writer) error {
	packed, err := gzip.NewWriterLevel(out, gzip.BestCompression)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close())
}

// Decode reads what Encode wrote.
func Decode(in io.Reader) (*Record, error) {
	text, err := gzip.NewReader(in)
	if err != nil {
		return nil, fmt.Errorf("not a machine's record: %w", err)
	}
	r := &Record{}
	if err := json.NewDecoder(io.LimitReader(text, maxRecord)).Decode(r); err != nil {
		return nil, fmt.Errorf("not a machine's record: %w", err)
	}
	if r.Version != record.Version {
		return nil, fmt.Errorf("the record has version %d, and this program reads version %d", r.Version, record.Version)
	}
	ragged := func(table [][]int64) bool {
		return slices.ContainsFunc(table, func(column []int64) bool { return len(column) != len(table[0]) })
	}
	var answered, unexplained int
	for _, n := range r.Answers[answerRefusal] {
		answered, unexplained = answered+int(flag(n == 0)), unexplained+int(flag(n < 0 || n > int64(len(r.Reasons))))
	}
	if ragged(r.Answers[:]) || ragged(r.Stored[:]) || len(r.Digests) != digestBytes*answered || unexplained > 0 ||
		r.Machine.Index < 0 || r.Machine.Index >= r.Machine.Of ||
		slices.ContainsFunc(r.Entries, func(e record.Entry) bool {
			h := e.Holdings
			return h != nil && (len(h.Locators) != len(h.Shards) || len(h.Bundles) != len(h.Shards) || len(h.Prints) != len(h.Shards))
		}) {
		return nil, errors.New("the record is damaged")
	}
	return r, nil
}

// Has reports whether the machine has reached a milestone, in any of its lives.
func (r *Record) Has(m record.Milestone) bool { return r.reached(m) != never }
