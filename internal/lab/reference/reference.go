// Package reference works out from a full-state run of the chain what a
// workload's clients should get and its peers should hold. That takes long and
// depends on no machine's record, so it is done while the machines run.
package reference

import (
	"bufio"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Reference is the truth about one workload on a number of machines.
type Reference struct {
	// Workload is a digest of the scenario and its requests.
	Workload [sha256.Size]byte
	Machines int
	// Answers has one for each of the [Lines], in order.
	Answers []Answer
	// Parts has the [catalog.Sum] of each part of the items that the lines lead to.
	Parts map[item.Key][]uint64
	// Shards has, by block, the shard of each of its locators.
	Shards [][]item.Shard
}

// An Answer is what a request comes to, with fields as in a [record.Request].
// The digest is empty if the archive has no answer.
type Answer struct {
	By     workload.By
	Index  int
	Digest string
}

// Fits returns an error unless an index is of a workload's chain.
func Fits(w *workload.Workload, x *archive.Index) error {
	if c := (ledger.Config{Seed: w.Seed, BlockScale: w.BlockScale, StateScale: w.StateScale}); c != x.Config() || w.Blocks != x.Blocks() {
		return fmt.Errorf("the workload has %d blocks of the ledger %+v, and the index %d of %+v", w.Blocks, c, x.Blocks(), x.Config())
	}
	return nil
}

// Lines returns all that is asked in a run on some machines, in order of ID:
// the workload's requests, and then the probes of the sweep.
func Lines(w *workload.Workload, machines int) ([]workload.Request, error) {
	spread, err := plan.Make(w).Spread(machines)
	if err != nil {
		return nil, err
	}
	return slices.Concat(w.Requests, spread.Probes), nil
}

func digest(w *workload.Workload) ([sha256.Size]byte, error) {
	hash := sha256.New()
	text := json.NewEncoder(hash)
	err := errors.Join(text.Encode(w.Scenario), text.Encode(w.Requests))
	return [sha256.Size]byte(hash.Sum(nil)), err
}

// Wrong reports whether what a client consumed differs from the chain's own bytes.
func (r *Reference) Wrong(s *record.Suspect) bool {
	parts := r.Parts[s.Key()] // of an item that the chain lacks, every part is wrong
	if s.Broken || s.From < 0 || s.From > s.To || s.To > len(parts) {
		return true
	}
	var sum uint64
	for _, part := range parts[s.From:s.To] {
		sum += part
	}
	return sum != s.Digest
}

// Encode writes the reference, for [Decode].
func (r *Reference) Encode(out io.Writer) error { return gob.NewEncoder(out).Encode(r) }

// Decode reads the reference of a workload.
func Decode(in io.Reader, w *workload.Workload) (*Reference, error) {
	r := &Reference{}
	if err := gob.NewDecoder(bufio.NewReader(in)).Decode(r); err != nil {
		return nil, fmt.Errorf(`not a reference, which "tracewell lab reference" makes: %w`, err)
	}
	want, err := digest(w)
	if err != nil {
		return nil, err
	}
	lines, err := Lines(w, r.Machines)
	if err != nil || r.Workload != want || len(r.Answers) != len(lines) || uint64(len(r.Shards)) != w.Blocks+1 {
		return nil, errors.New("the reference is of another workload")
	}
	count := item.Sharding(w.Sharding()).Count()
	for _, shards := range r.Shards {
		for _, shard := range shards {
			if uint32(shard) >= count {
				return nil, errors.New("the reference is damaged")
			}
		}
	}
	return r, nil
}
