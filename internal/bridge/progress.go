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
	progressFile    = "progress.json"
	progressVersion = 1
)

// Progress is what a bridge has durably achieved.
type Progress struct {
	Version int
	// Network is that of the root file.
	Network string
	// Final is the newest block that the attesters have signed.
	Final uint64
	// Stored holds the blocks of which every item has receipts from [item.Quorum] hosts.
	Stored blockset.Set
	// Settled holds the blocks that the bridge has finished with: every item
	// is on eight hosts, or on all that would take it.
	Settled blockset.Set
	// Indexed holds the blocks for which it has finished with the pages of every table that they end. Block 0 needs the tiles too.
	Indexed blockset.Set
}

// savedProgress is [Progress] in its file, where a set is runs of first and last.
type savedProgress struct {
	Version int         `json:"version"`
	Network string      `json:"network"`
	Final   uint64      `json:"final"`
	Stored  [][2]uint64 `json:"stored"`
	Settled [][2]uint64 `json:"settled"`
	Indexed [][2]uint64 `json:"indexed,omitempty"`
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
	return p
}

// count returns how many blocks of a bridge's range are stored, and how many are final but not stored.
func (p Progress) count(cfg *Config) (stored, waiting uint64) {
	final := blockset.Through(cfg.From, min(p.Final, cmp.Or(cfg.To, p.Final)))
	stored = p.Stored.Within(final).Len()
	return stored, blockset.Of(final).Len() - stored
}

// unindexed returns how many final blocks of a bridge's range lack their pages.
func (p Progress) unindexed(cfg *Config) uint64 {
	return lacking(p.Indexed, cfg.From, min(p.Final, cmp.Or(cfg.To, p.Final))).Len()
}

func (p Progress) equal(q Progress) bool {
	return p.Final == q.Final && slices.Equal(p.Stored, q.Stored) && slices.Equal(p.Settled, q.Settled) && slices.Equal(p.Indexed, q.Indexed)
}

// ReadProgress reads the progress in a bridge's folder, even while the bridge
// runs. Before the first is written, the error matches [os.ErrNotExist].
func ReadProgress(dir string) (Progress, error) {
	text, err := os.ReadFile(filepath.Join(dir, progressFile))
	if err != nil {
		return Progress{}, err
	}
	return parseProgress(text)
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

func (p Progress) encode() ([]byte, error) {
	text, err := json.Marshal(savedProgress{p.Version, p.Network, p.Final, toRuns(p.Stored), toRuns(p.Settled), toRuns(p.Indexed)})
	return seal(bytes.TrimSuffix(text, []byte("}"))), err
}

func parseProgress(text []byte) (Progress, error) {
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
	p := Progress{saved.Version, saved.Network, saved.Final, fromRuns(saved.Stored), fromRuns(saved.Settled), fromRuns(saved.Indexed)}
	switch {
	case p.Version > progressVersion:
		return Progress{}, fmt.Errorf("%s has version %d, and this program reads version %d", progressFile, p.Version, progressVersion)
	case err != nil, p.Version != progressVersion, !p.Stored.Valid(), !p.Settled.Valid(), !p.Indexed.Valid(), !p.Stored.Covers(p.Settled):
		return Progress{}, errDamaged
	}
	if !sealed {
		// Without a checksum, only what both lists say is believed. The rest was to be offered again anyway.
		p.Stored, p.Final = slices.Clone(p.Settled), min(p.Final, max(p.Settled.Span().To, 1)-1)
	}
	return p, nil
}
