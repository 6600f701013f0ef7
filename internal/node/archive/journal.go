package archive

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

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

// headSize leaves the first line room to be rewritten in place, within one sector.
const headSize = 256

// A journal is all that is saved of a chain: its seed, and what was done to it.
// Its first line is a [journalHead], and each other an [event].
type journal struct {
	dir  *disk.Dir
	head journalHead
	keys []ed25519.PrivateKey // nil unless the folder has them, or is to get them
	// events leaves out those that a later one implies.
	events []event

	// These say what was found at the start.
	saved   bool // there was a file
	version int  // of that file
	// unmarked is set if it is from before there were marks, and torn if such a file may have lost its end.
	unmarked, torn bool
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
	// Synced is the file's length up to the last line that anybody was told of.
	// It is written after that line is durable. An older journal has none.
	Synced int64 `json:"synced,omitempty"`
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

// openJournal locks a folder, and reads it. Nothing there changes before [journal.begin].
func openJournal(path string, c ledger.Config, keys Keys) (*journal, error) {
	dir, err := disk.Occupy(path, occupant.Node)
	if err != nil {
		return nil, err
	}
	j := &journal{dir: dir}
	j.head = journalHead{Version: versionSeedKeys, chainName: chainName{c.Seed, c.BlockScale, c.StateScale}}
	if err := j.load(keys, filepath.Join(path, MarkFile)); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), dir.Close())
	}
	return j, nil
}

func (j *journal) load(keys Keys, mark string) error {
	text, err := disk.ReadFile(j.dir, journalFile)
	if j.saved = err == nil; j.saved {
		var from Provenance
		if _, from, err = ReadMark(mark); err == nil {
			err = j.parse(text, from != Original)
		}
	}
	if disk.IgnoreMissing(err) != nil {
		return err
	}
	switch has := j.head.Version == versionKeyFiles; {
	case keys == noKeys:
		j.head.Version = versionNoKeys
	case j.head.Version == versionNoKeys:
		return errors.New("its chain's attesters keep their own keys; name them with --attesters")
	case has || keys.secret(j.saved):
		j.head.Version = versionKeyFiles
		j.keys, err = loadKeys(j.dir, !has)
		return err
	}
	return nil
}

// parse reads the journal of the chain that j.head names, in any version.
func (j *journal) parse(text []byte, isCopy bool) error {
	lines := bytes.SplitAfter(text, []byte("\n"))
	var head journalHead
	switch err := json.Unmarshal(lines[0], &head); {
	case err != nil || len(lines) < 2:
		return damaged(1)
	case head.Version < versionSeedKeys || head.Version > versionNoKeys:
		return fmt.Errorf("%s has version %d, and this program reads up to version %d", journalFile, head.Version, versionNoKeys)
	case head.chainName != j.head.chainName:
		return fmt.Errorf("it holds the chain of seed %d, block scale %v and state scale %v; ask for that, or use another folder",
			head.Seed, head.BlockScale, head.StateScale)
	}
	j.head, j.version = head, head.Version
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
	// A copy of a growing file may have a later head than end, and is in doubt anyway.
	if read < head.Synced && !isCopy {
		return damaged(number)
	}
	j.unmarked = head.Synced == 0
	j.torn = j.unmarked && read < int64(len(text))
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

// begin saves the keys, and then writes the events back. So the head never says that there are keys before they are durable.
func (j *journal) begin() error {
	if err := saveKeys(j.dir, j.keys); err != nil {
		return err
	}
	return j.rewrite()
}

// rewrite puts the events in a new file.
func (j *journal) rewrite() error {
	var events []byte
	for _, e := range j.events {
		events = appendLine(events, e)
	}
	j.head.Synced = int64(headSize + len(events))
	return disk.Replace(j.dir, journalFile, append(sectorLine(j.head), events...))
}

// append returns once the event is durable, and the head says so. After an error, only [journal.rewrite] saves it.
func (j *journal) append(e event) error {
	j.note(e)
	line := appendLine(nil, e)
	if err := j.write(line, j.head.Synced); err != nil {
		return err
	}
	j.head.Synced += int64(len(line))
	if err := j.write(sectorLine(j.head), 0); err != nil {
		return err
	}
	_, err := j.dir.Probe()
	return err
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
