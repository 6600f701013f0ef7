package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	journalFile = "chain.jsonl"
	// proposedFile lists the sizes that a new chain has proposed, until its attesters first sign it.
	proposedFile = "proposed.json"
)

// The first three versions of a journal say who signed for it; see [HandOverKeys]. The fourth is the third
// with a chain ID other than the default, which an older program must not overlook. Only those two are written.
const (
	versionSeedKeys = 1
	versionKeyFiles = 2
	versionNoKeys   = 3
	versionChainID  = 4
)

// headSize leaves the first line room to be rewritten in place, within one sector.
const headSize = 256

// A journal is all that is saved of a chain: its seed, and what was done to it.
// Its first line is a [journalHead], and each other an [event].
type journal struct {
	dir *disk.Dir
	// indexFiles give up their room to the journal, even if the archive keeps no index.
	indexFiles *disk.Spare
	head       journalHead
	// events leaves out those that a later one implies.
	events []event
	// unfinal has the users' changes among the head's Growth, oldest first.
	unfinal []change

	// These say what was found at the start.
	saved    bool // there was a journalFile
	proposed []uint64
}

// A change is a line of the file that ends at some byte, and is final once the chain has some tip.
type change struct {
	end      int64
	finalTip uint64
}

// chainName is what fixes a ledger.
type chainName struct {
	Seed       uint64  `json:"seed"`
	BlockScale float64 `json:"block_scale"`
	StateScale float64 `json:"state_scale"`
}

type journalHead struct {
	Version int `json:"version"`
	chainName
	// ChainID is left out for [larchain.DefaultChainID].
	ChainID uint64 `json:"chain_id,omitempty"`
	// Synced is the file's length up to the last line that anybody was told of.
	// It is written after that line is durable. An older journal has none.
	Synced int64 `json:"synced,omitempty"`
	// Growth counts the last of those bytes that a copy may lack. They record growth, which follows
	// from the seed, and while the node runs also changes that are not final yet.
	Growth int64 `json:"growth,omitempty"`
}

// sectorLine is a line of headSize bytes.
func sectorLine(v any) []byte {
	return fmt.Appendf(nil, "%-*s\n", headSize-1, bytes.TrimSpace(appendLine(nil, v)))
}

// An event says that the chain grew, and then took transactions, or was reorganised, or neither.
type event struct {
	// Tip and Hash name the newest block afterwards.
	Tip  uint64        `json:"tip"`
	Hash larchain.Hash `json:"hash"`
	// Sent is the transactions, one after another.
	Sent  larchain.Bytes `json:"sent,omitempty"`
	Reorg int            `json:"reorg,omitempty"`
	// Keep is set if that reorg kept every transaction. One in an older journal pushed them out of a full block.
	Keep bool `json:"keep,omitempty"`
}

func (e event) isGrowth() bool { return e.Sent == nil && e.Reorg == 0 }

// start returns the block to which the chain grew first.
func (e event) start() uint64 {
	if e.Sent != nil {
		return e.Tip - 1
	}
	return e.Tip
}

// openJournal locks a folder, and reads it. It changes nothing there.
func openJournal(path string, c ledger.Config) (*journal, error) {
	dir, err := disk.Occupy(path, occupant.Node)
	if err != nil {
		return nil, err
	}
	j := &journal{dir: dir, indexFiles: indexer.Files(dir)}
	j.head = journalHead{Version: versionNoKeys, chainName: chainName{c.Seed, c.BlockScale, c.StateScale}}
	if err := j.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), dir.Close())
	}
	return j, nil
}

func (j *journal) load() error {
	text, err := disk.ReadFile(j.dir, journalFile)
	if keyed := holdsNoKey(j.dir); keyed != nil {
		if head, _ := parseHead(text); head.Version < versionNoKeys {
			return keyed
		}
		slog.Warn("the node's folder holds key files with which it no longer signs; delete attester-*.key there")
	}
	if j.saved = err == nil; !j.saved {
		return disk.IgnoreMissing(err)
	}
	if err := j.parse(text); err != nil {
		return err
	}
	if text, err = disk.ReadFile(j.dir, proposedFile); err == nil && json.Unmarshal(text, &j.proposed) != nil {
		return fmt.Errorf("%s is damaged; restore the folder from a backup", proposedFile)
	}
	return disk.IgnoreMissing(err)
}

// saveProposals durably replaces proposedFile. With no sizes, it removes the file.
func (j *journal) saveProposals(sizes []uint64) error {
	if len(sizes) > 0 {
		return j.replace(proposedFile, appendLine(nil, sizes))
	}
	return errors.Join(disk.IgnoreMissing(j.dir.Remove(proposedFile)), j.dir.SyncDir())
}

func parseHead(text []byte) (head journalHead, err error) {
	line, _, whole := bytes.Cut(text, []byte("\n"))
	switch {
	case !whole || json.Unmarshal(line, &head) != nil:
		err = damaged(1)
	case head.Version < versionSeedKeys || head.Version > versionChainID:
		err = fmt.Errorf("%s has version %d, and this program reads up to version %d", journalFile, head.Version, versionChainID)
	case (head.Version == versionChainID) != (head.ChainID != 0):
		err = damaged(1)
	}
	return head, err
}

// parse reads the journal of the chain that j.head names, in any version.
func (j *journal) parse(text []byte) error {
	head, err := parseHead(text)
	if err != nil {
		return err
	}
	if head.chainName != j.head.chainName {
		return fmt.Errorf("it holds the chain of seed %d, block scale %v and state scale %v; ask for that, or use another folder",
			head.Seed, head.BlockScale, head.StateScale)
	}
	j.head.ChainID = head.ChainID
	lines := bytes.SplitAfter(text, []byte("\n"))
	tip, read, number := uint64(Depth), int64(len(lines[0])), 2
	// A write that a crash cut off has no newline, or has zeros for a page that did not reach the disk.
	lines = lines[1 : len(lines)-1]
	if last := len(lines) - 1; last >= 0 && bytes.IndexByte(lines[last], 0) >= 0 {
		lines = lines[:last]
	}
	for _, line := range lines {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Tip < tip || e.start() < tip || e.Tip > 2*MaxBlocks || e.Sent != nil && e.Reorg != 0 {
			return damaged(number)
		}
		j.note(e)
		tip, read, number = e.Tip, read+int64(len(line)), number+1
	}
	// Damage looks the same as such a write, and only the head tells them apart.
	// A copy of a growing file may have a later head than end, and so lack whole lines.
	if read < head.Synced && (read < head.Synced-head.Growth || read < int64(len(text))) {
		return damaged(number)
	}
	return nil
}

func (j *journal) note(e event) {
	if last := len(j.events) - 1; last >= 0 && j.events[last].isGrowth() {
		j.events = j.events[:last]
	}
	j.events = append(j.events, e)
}

func damaged(line int) error {
	return fmt.Errorf("line %d of %s is damaged or missing; restore the folder from a backup", line, journalFile)
}

// rewrite puts the events in a new file.
func (j *journal) rewrite() error {
	var events []byte
	for _, e := range j.events {
		events = appendLine(events, e)
	}
	j.head.Synced, j.head.Growth, j.unfinal = int64(headSize+len(events)), 0, nil
	return j.replace(journalFile, append(sectorLine(j.head), events...))
}

func (j *journal) replace(name string, text []byte) error {
	return j.indexFiles.YieldTo(func() error { return disk.Replace(j.dir, name, text) })
}

// append returns once the event is durable, and the head says so. After an error, only [journal.rewrite] saves it.
func (j *journal) append(e event) error {
	j.note(e)
	err := j.writeLast(e)
	if errors.Is(err, disk.ErrFull) {
		return j.rewrite()
	}
	return err
}

func (j *journal) writeLast(e event) error {
	line := appendLine(nil, e)
	if err := j.write(line, j.head.Synced); err != nil {
		return err
	}
	j.head.Synced += int64(len(line))
	if j.head.Growth += int64(len(line)); !e.isGrowth() {
		j.unfinal = append(j.unfinal, change{j.head.Synced, e.Tip + Depth - uint64(max(e.Reorg-1, 0))})
	}
	if err := j.writeHead(e.Tip); err != nil {
		return err
	}
	_, err := j.dir.Probe()
	return err
}

// writeHead has the head insist on each change that is final at a tip.
func (j *journal) writeHead(tip uint64) error {
	for i, c := range slices.Backward(j.unfinal) {
		if c.finalTip <= tip {
			j.head.Growth, j.unfinal = j.head.Synced-c.end, j.unfinal[i+1:]
			break
		}
	}
	return j.write(sectorLine(j.head), 0)
}

// close releases the folder. The file no longer grows, so no copy need lack a change.
func (j *journal) close() error {
	if len(j.unfinal) > 0 {
		_ = j.writeHead(math.MaxUint64) // the old head is true too
	}
	j.indexFiles.Close()
	return j.dir.Close()
}

func (j *journal) write(text []byte, at int64) error {
	if err := j.dir.WriteAt(journalFile, text, at); err != nil {
		return err
	}
	return j.dir.Sync(journalFile)
}

func appendLine(text []byte, v any) []byte {
	line, err := json.Marshal(v)
	if err != nil {
		panic(err) // every field has a JSON form
	}
	return append(append(text, line...), '\n')
}
