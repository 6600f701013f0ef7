package bridge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	progressFile = "progress.json"
	// A whole bridge's progress has version 1, a slice's 2, and either has 3 once it has ledgers.
	sliceVersion, progressVersion = 2, 3
	// Runs are joined up to the multiples of joinedRun, so that the file stays short and all slices' runs end alike.
	joinedRun = 2048
)

// Progress is what a bridge has durably achieved.
type Progress struct {
	// Network is that of the root file.
	Network string
	Slice   Slice
	// Final is the newest block that the attesters have signed.
	Final uint64
	// Stored holds the blocks of which every item has receipts from [item.Quorum] hosts. Only a whole slice knows of any: see [AddUp].
	Stored blockset.Set
	// Placed holds the blocks of which the slice's items have those, unless a source has left some locators out.
	Placed blockset.Set
	// Runs has the counts of the placed blocks, in order. A whole slice needs none.
	Runs []Run
	// Open holds the blocks for which a slice still answers: those of its range until it has taken stock, or
	// if it follows the chain, the final ones that it has not placed, or whose pages it awaits. A whole slice keeps none.
	Open blockset.Set
	// Settled holds the blocks that the bridge has finished with: every item
	// is on eight hosts, or on all that would take it.
	Settled blockset.Set
	// Indexed holds the blocks for which it has finished with the pages of every table that they end. Block 0 needs the tiles too.
	Indexed blockset.Set

	// ledgers has the counts of locators for each shard. Their blocks may overlap, and need not be placed.
	ledgers []savedLedger
}

// A Run is what one slice, or several together, have stored of some blocks.
type Run struct {
	Blocks blockset.Range
	// Locators counts distinct ones, and CalledFor those that the bundles have in all slices.
	Bundles, Locators, CalledFor uint64
}

// add adds another run's counts.
func (r *Run) add(other Run) {
	r.Bundles, r.Locators, r.CalledFor = r.Bundles+other.Bundles, r.Locators+other.Locators, r.CalledFor+other.CalledFor
}

func byFirstBlock(a, b Run) int { return cmp.Compare(a.Blocks.From, b.Blocks.From) }

// Bundles returns how many of the slice's are stored.
func (p Progress) Bundles() uint64 {
	all := Run{Bundles: p.Stored.Len()}
	for _, r := range p.Runs {
		all.add(r)
	}
	return all.Bundles
}

// place enters a run, unless some of its blocks are placed.
func (p *Progress) place(r Run) bool {
	if p.Placed.Overlaps(blockset.Set{r.Blocks}) {
		return false
	}
	if p.Placed.Add(r.Blocks); p.Slice.whole() {
		p.Stored.Add(r.Blocks)
	} else {
		p.Runs = append(p.Runs, r)
	}
	return true
}

// open works out which blocks are open while a bridge runs. An earlier one's stay so if it placed them: the rest of its range may have been a mistake.
func (p *Progress) open(cfg *Config, ended, mayGetIndex bool) {
	own := blockset.Of(blockset.Through(cfg.From, cmp.Or(cfg.To, p.Final)))
	switch p.Open = p.Open.Minus(p.Open.Minus(p.Placed)).Minus(own); {
	case p.Slice.whole(), ended:
	case cfg.To == 0:
		p.Open = p.Open.Union(own.Minus(p.Placed))
		if cfg.hasIndex() && (mayGetIndex || len(p.Indexed) > 0) {
			p.Open = p.Open.Union(own.Minus(p.Indexed))
			if cfg.From == 1 && !p.Indexed.Has(0) { // the tiles go with block 1
				p.Open = p.Open.Union(own.Within(blockset.One(1)))
			}
		}
	default:
		p.Open = p.Open.Union(own)
	}
}

// joinRuns puts the runs in order, and joins neighbours. The newest stay apart, since slices that follow the chain are never at the same block.
func (p *Progress) joinRuns() {
	slices.SortFunc(p.Runs, byFirstBlock)
	joined := p.Runs[:0]
	for _, r := range p.Runs {
		if last := len(joined) - 1; last >= 0 && joined[last].Blocks.To == r.Blocks.From && r.Blocks.From%joinedRun != 0 && r.Blocks.From/joinedRun+1 < p.Final/joinedRun {
			joined[last].add(r)
			joined[last].Blocks.To = r.Blocks.To
		} else {
			joined = append(joined, r)
		}
	}
	p.Runs = joined
}

// savedProgress is [Progress] in its file, where a set is runs of first and last.
type savedProgress struct {
	Version int         `json:"version"`
	Network string      `json:"network"`
	Slice   string      `json:"slice,omitempty"`
	Final   uint64      `json:"final"`
	Stored  [][2]uint64 `json:"stored,omitzero"`
	// Runs have their first and last blocks, and then their counts.
	Runs    [][5]uint64   `json:"runs,omitempty"`
	Open    [][2]uint64   `json:"open,omitempty"`
	Settled [][2]uint64   `json:"settled"`
	Indexed [][2]uint64   `json:"indexed,omitempty"`
	Ledgers []savedLedger `json:"ledgers,omitempty"`
}

func toRuns(s blockset.Set) [][2]uint64 {
	runs := make([][2]uint64, len(s))
	for i, r := range s {
		runs[i] = [2]uint64{r.From, r.To - 1}
	}
	return runs
}

// fromRuns returns a set that may not be valid.
func fromRuns(runs [][2]uint64) (s blockset.Set) {
	for _, run := range runs {
		s = append(s, blockset.Range{From: run[0], To: run[1] + 1})
	}
	return s
}

// lacking returns those of the blocks from first to last that are not in a set.
func lacking(s blockset.Set, first, last uint64) blockset.Set {
	return blockset.Of(blockset.Through(first, last)).Minus(s)
}

func (p Progress) clone() Progress {
	p.Stored, p.Settled, p.Indexed = slices.Clone(p.Stored), slices.Clone(p.Settled), slices.Clone(p.Indexed)
	p.Placed, p.Runs, p.Open = slices.Clone(p.Placed), slices.Clone(p.Runs), slices.Clone(p.Open)
	return p
}

// count returns how many blocks of a bridge's range are placed, and how many are final but not placed.
func (p Progress) count(cfg *Config) (stored, waiting uint64) {
	final := blockset.Through(cfg.From, min(p.Final, cmp.Or(cfg.To, p.Final)))
	stored = p.Placed.Within(final).Len()
	return stored, blockset.Of(final).Len() - stored
}

// unindexed returns how many final blocks of a bridge's range lack their pages.
func (p Progress) unindexed(cfg *Config) uint64 {
	return lacking(p.Indexed, cfg.From, min(p.Final, cmp.Or(cfg.To, p.Final))).Len()
}

func (p Progress) equal(q Progress) bool {
	return p.Final == q.Final && slices.Equal(p.Placed, q.Placed) && slices.Equal(p.Open, q.Open) &&
		slices.Equal(p.Settled, q.Settled) && slices.Equal(p.Indexed, q.Indexed)
}

// ReadProgress reads the progress in a bridge's folder, or a copy of its file, even while the bridge
// runs. Before the first is written, the error matches [os.ErrNotExist].
func ReadProgress(path string) (Progress, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, progressFile)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return Progress{}, err
	}
	return ParseProgress(text)
}

// ForgetProgress has the next bridge in a folder offer every block again. None may be running there.
func ForgetProgress(dir string) error {
	return disk.IgnoreMissing(os.Remove(filepath.Join(dir, progressFile)))
}

var errDamaged = errors.New(progressFile + " is damaged")

// checksumField begins the file's last field, which is the CRC-32 of all the text before it.
const checksumField = `,"checksum":`

// seal ends the text of an object whose closing brace has been left off.
func seal(fields []byte) []byte {
	return fmt.Appendf(slices.Clip(fields), "%s\"%08x\"}\n", checksumField, crc32.ChecksumIEEE(fields))
}

// Encode returns the text of the progress file.
func (p Progress) Encode() ([]byte, error) {
	saved := savedProgress{Version: 1, Network: p.Network, Final: p.Final, Stored: toRuns(p.Stored), Settled: toRuns(p.Settled), Indexed: toRuns(p.Indexed)}
	if !p.Slice.whole() {
		saved.Version, saved.Slice, saved.Stored, saved.Open = sliceVersion, p.Slice.String(), nil, toRuns(p.Open)
	}
	if len(p.ledgers) > 0 {
		saved.Version, saved.Ledgers = progressVersion, p.ledgers
	}
	for _, r := range p.Runs {
		saved.Runs = append(saved.Runs, [5]uint64{r.Blocks.From, r.Blocks.To - 1, r.Bundles, r.Locators, r.CalledFor})
	}
	text, err := json.Marshal(saved)
	return seal(bytes.TrimSuffix(text, []byte("}"))), err
}

// ParseProgress reads what [Progress.Encode] writes.
func ParseProgress(text []byte) (Progress, error) {
	fields, _, sealed := bytes.Cut(text, []byte(checksumField))
	if sealed {
		if !bytes.Equal(text, seal(fields)) {
			return Progress{}, errDamaged
		}
		text = append(slices.Clip(fields), '}')
	}
	var saved savedProgress
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields() // such as a checksum whose name is damaged
	err := strict.Decode(&saved)
	p := Progress{Network: saved.Network, Slice: Slice{0, 1}, Final: saved.Final, Stored: fromRuns(saved.Stored), Settled: fromRuns(saved.Settled), Indexed: fromRuns(saved.Indexed)}
	version := 1
	if p.ledgers = saved.Ledgers; len(p.ledgers) > 0 {
		version = progressVersion
	} else if saved.Slice != "" {
		version = sliceVersion
	}
	sound := err == nil && saved.Runs == nil && saved.Open == nil
	if p.Placed = slices.Clone(p.Stored); err == nil && saved.Slice != "" {
		p.Slice, err = ParseSlice(saved.Slice)
		p.Open = fromRuns(saved.Open)
		sound = err == nil && sealed && !p.Slice.whole() && saved.Stored == nil && p.Open.Valid()
		for _, r := range saved.Runs {
			run := Run{blockset.Range{From: r[0], To: r[1] + 1}, r[2], r[3], r[4]}
			sound = sound && p.Placed.Span().To <= run.Blocks.From && run.Blocks.From < run.Blocks.To && p.place(run)
		}
	}
	for _, l := range p.ledgers {
		sound = sound && sealed && fromRuns(l.Blocks).Valid()
	}
	switch {
	case saved.Version > progressVersion:
		return Progress{}, fmt.Errorf("%s has version %d, and this program reads up to version %d", progressFile, saved.Version, progressVersion)
	case !sound, saved.Version != version, !p.Placed.Valid(), !p.Settled.Valid(), !p.Indexed.Valid(), !p.Placed.Covers(p.Settled):
		return Progress{}, errDamaged
	}
	if !sealed {
		// Without a checksum, only what both lists say is believed. The rest was to be offered again anyway.
		p.Stored, p.Placed, p.Final = slices.Clone(p.Settled), slices.Clone(p.Settled), min(p.Final, max(p.Settled.Span().To, 1)-1)
	}
	return p, nil
}
