package archive

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const journalFile = "chain.jsonl"

// A journal's version says who the attesters are. So a program that knows no
// key files refuses their folder, and does not sign with the seed's keys.
const (
	versionSeedKeys = 1
	versionKeyFiles = 2
	versionNoKeys   = 3
)

// A journal is all that is saved of a chain: its seed, and what was done to it.
// Its first line is a [journalHead], and each other an [event].
type journal struct {
	dir  *disk.Dir
	size int64
	keys []ed25519.PrivateKey // nil unless the folder has them
}

type journalHead struct {
	Version    int     `json:"version"`
	Seed       uint64  `json:"seed"`
	BlockScale float64 `json:"block_scale"`
	StateScale float64 `json:"state_scale"`
}

// An event says that the chain grew, and then took transactions, or was reorganised, or neither.
type event struct {
	// Tip and Hash name the newest block afterwards.
	Tip  uint64        `json:"tip"`
	Hash larchain.Hash `json:"hash"`
	// Sent is the transactions, one after another.
	Sent  larchain.Bytes `json:"sent,omitempty"`
	Reorg int            `json:"reorg,omitempty"`
}

func (e event) isGrowth() bool { return e.Sent == nil && e.Reorg == 0 }

// start returns the block to which the chain grew first.
func (e event) start() uint64 {
	if e.Sent != nil {
		return e.Tip - 1
	}
	return e.Tip
}

// openJournal locks a folder, and returns its journal with the events so far.
func openJournal(path string, c ledger.Config, keys Keys) (*journal, []event, error) {
	dir, err := disk.Occupy(path, occupant.Node)
	if err != nil {
		return nil, nil, err
	}
	j := &journal{dir: dir}
	events, err := j.load(journalHead{versionSeedKeys, c.Seed, c.BlockScale, c.StateScale}, keys)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), dir.Close())
	}
	return j, events, nil
}

// load reads the events, and writes them back without those that a later one implies.
func (j *journal) load(head journalHead, keys Keys) ([]event, error) {
	text, err := disk.ReadFile(j.dir, journalFile)
	var events []event
	saved := err == nil
	if saved {
		head.Version, events, err = parseJournal(text, head)
	}
	if disk.IgnoreMissing(err) != nil {
		return nil, err
	}
	// The keys are durable before the head says that there are any, and are never made anew after that.
	switch has := head.Version == versionKeyFiles; {
	case keys == noKeys:
		head.Version = versionNoKeys
	case head.Version == versionNoKeys:
		return nil, errors.New("its chain's attesters keep their own keys; name them with --attesters")
	case has || keys.secret(saved):
		if j.keys, err = loadKeys(j.dir, !has); err != nil {
			return nil, err
		}
		head.Version = versionKeyFiles
	}
	text = appendLine(nil, head)
	for _, e := range events {
		text = appendLine(text, e)
	}
	j.size = int64(len(text))
	return events, disk.Replace(j.dir, journalFile, text)
}

// parseJournal reads the journal of the chain that want names, in any version.
func parseJournal(text []byte, want journalHead) (version int, events []event, err error) {
	lines := bytes.Split(text, []byte("\n"))
	var head journalHead
	switch err := json.Unmarshal(lines[0], &head); {
	case err != nil || len(lines) < 2:
		return 0, nil, fmt.Errorf("line 1 of %s is damaged", journalFile)
	case head.Version < versionSeedKeys || head.Version > versionNoKeys:
		return 0, nil, fmt.Errorf("%s has version %d, and this program reads up to version %d", journalFile, head.Version, versionNoKeys)
	case head != journalHead{head.Version, want.Seed, want.BlockScale, want.StateScale}:
		return 0, nil, fmt.Errorf("it holds the chain of seed %d, block scale %v and state scale %v; ask for that, or use another folder",
			head.Seed, head.BlockScale, head.StateScale)
	}
	tip := uint64(Depth)
	// What follows the last newline was never synced, so nobody was told of it.
	// Nor was a last line with zeros, which stand for a page that did not reach the disk.
	lines = lines[1 : len(lines)-1]
	if last := len(lines) - 1; last >= 0 && bytes.IndexByte(lines[last], 0) >= 0 {
		lines = lines[:last]
	}
	for i, line := range lines {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Tip < tip || e.start() < tip || e.Tip > 2*MaxBlocks || e.Sent != nil && e.Reorg != 0 {
			return 0, nil, fmt.Errorf("line %d of %s is damaged", i+2, journalFile)
		}
		if last := len(events) - 1; last >= 0 && events[last].isGrowth() {
			events = events[:last]
		}
		events, tip = append(events, e), e.Tip
	}
	return head.Version, events, nil
}

// append returns once the event is durable.
func (j *journal) append(e event) error {
	line := appendLine(nil, e)
	if err := j.dir.WriteAt(journalFile, line, j.size); err != nil {
		return err
	}
	j.size += int64(len(line))
	if err := j.dir.Sync(journalFile); err != nil {
		return err
	}
	_, err := j.dir.Probe()
	return err
}

func appendLine(text []byte, v any) []byte {
	line, err := json.Marshal(v)
	if err != nil {
		panic(err) // every field has a JSON form
	}
	return append(append(text, line...), '\n')
}
