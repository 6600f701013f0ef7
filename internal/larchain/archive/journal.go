package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
)

const (
	journalFile    = "chain.jsonl"
	journalVersion = 1
)

// A journal is all that is saved of a chain: its seed, and what was done to it.
// Its first line is a [journalHead], and each other an [event].
type journal struct {
	dir  *disk.Dir
	size int64
}

type journalHead struct {
	Version    int     `json:"version"`
	Seed       uint64  `json:"seed"`
	BlockScale float64 `json:"block_scale"`
	StateScale float64 `json:"state_scale"`
}

// An event says that the chain grew, and then took a transaction, or was reorganised, or neither.
type event struct {
	// Tip and Hash name the newest block afterwards.
	Tip   uint64         `json:"tip"`
	Hash  larchain.Hash  `json:"hash"`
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
func openJournal(path string, c ledger.Config) (*journal, []event, error) {
	dir, err := disk.Open(path)
	if err != nil {
		return nil, nil, err
	}
	j := &journal{dir: dir}
	events, err := j.load(journalHead{journalVersion, c.Seed, c.BlockScale, c.StateScale})
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), dir.Close())
	}
	return j, events, nil
}

// load reads the events, and writes them back without those that a later one implies.
func (j *journal) load(head journalHead) ([]event, error) {
	text, err := disk.ReadFile(j.dir, journalFile)
	var events []event
	if err == nil {
		events, err = parseJournal(text, head)
	}
	if disk.IgnoreMissing(err) != nil {
		return nil, err
	}
	text = appendLine(nil, head)
	for _, e := range events {
		text = appendLine(text, e)
	}
	j.size = int64(len(text))
	return events, disk.Replace(j.dir, journalFile, text)
}

func parseJournal(text []byte, want journalHead) ([]event, error) {
	lines := bytes.Split(text, []byte("\n"))
	var head journalHead
	switch err := json.Unmarshal(lines[0], &head); {
	case err != nil || len(lines) < 2:
		return nil, fmt.Errorf("line 1 of %s is damaged", journalFile)
	case head.Version != want.Version:
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", journalFile, head.Version, want.Version)
	case head != want:
		return nil, fmt.Errorf("it holds the chain of seed %d, block scale %v and state scale %v; ask for that, or use another folder",
			head.Seed, head.BlockScale, head.StateScale)
	}
	var events []event
	tip := uint64(Depth)
	// What follows the last newline was never synced, so nobody was told of it.
	for i, line := range lines[1 : len(lines)-1] {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Tip < tip || e.start() < tip || e.Tip > 2*MaxBlocks || e.Sent != nil && e.Reorg != 0 {
			return nil, fmt.Errorf("line %d of %s is damaged", i+2, journalFile)
		}
		if last := len(events) - 1; last >= 0 && events[last].isGrowth() {
			events = events[:last]
		}
		events, tip = append(events, e), e.Tip
	}
	return events, nil
}

// append returns once the event is durable.
func (j *journal) append(e event) error {
	line := appendLine(nil, e)
	if err := j.dir.WriteAt(journalFile, line, j.size); err != nil {
		return err
	}
	j.size += int64(len(line))
	return j.dir.Sync(journalFile)
}

func appendLine(text []byte, v any) []byte {
	line, err := json.Marshal(v)
	if err != nil {
		panic(err) // every field has a JSON form
	}
	return append(append(text, line...), '\n')
}
