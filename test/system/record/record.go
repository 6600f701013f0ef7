// Package record is the history of a run: one JSON event a line, in one file for each host.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/plan"
)

// An Event is one thing that a host did or saw. One of its pointers is set.
type Event struct {
	Host int       `json:"host"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`

	Plan      *plan.Plan  `json:"plan,omitempty"`
	Fault     *plan.Fault `json:"fault,omitempty"`
	Request   *Request    `json:"request,omitempty"`
	Reference *Reference  `json:"reference,omitempty"`
	Stored    *Stored     `json:"stored,omitempty"`
	Held      *Held       `json:"held,omitempty"`
	Fresh     *Fresh      `json:"fresh,omitempty"`
	Liar      *Liar       `json:"liar,omitempty"`
	Usage     *Usage      `json:"usage,omitempty"`
	Recovery  *Recovery   `json:"recovery,omitempty"`
	Rescue    *Rescue     `json:"rescue,omitempty"`
	Wait      *Wait       `json:"wait,omitempty"`
	Probe     *Probe      `json:"probe,omitempty"`
	Stall     *struct{}   `json:"stall,omitempty"` // the machine did not run the recorder
	Done      *Done       `json:"done,omitempty"`
}

// An Outcome is what came back: an answer's digest, a refusal's reason, or neither.
type Outcome struct {
	Digest    string `json:"digest,omitempty"`
	Refused   string `json:"refused,omitempty"`
	Malformed string `json:"malformed,omitempty"`
	Message   string `json:"message,omitempty"`
	// Through is the last block that a not_found claims to cover.
	Through *uint64 `json:"through,omitempty"`
}

// A Request went to a gateway or to "tracewell trace".
type Request struct {
	Outcome
	Call     string        `json:"call"` // the JSON-RPC call with the same answer
	Via      string        `json:"via"`
	Limit    time.Duration `json:"limit"` // the promised time to a refusal
	Block    uint64        `json:"block,omitempty"`
	Stored   bool          `json:"stored,omitempty"`   // the bridge had counted the block before
	Mistyped bool          `json:"mistyped,omitempty"` // its hash is in no block
	Sweep    bool          `json:"sweep,omitempty"`    // asked after the blackout
}

// OutOfReach reports whether the request was refused in a way that can be true of something that exists:
// as unavailable, or as not_found in blocks that end before its own.
func (r Request) OutOfReach() bool {
	return r.Refused == "unavailable" || r.Refused == "not_found" && r.Through != nil && *r.Through < r.Block
}

// A Reference is the archive's answer at the end of the run. It has no digest if there is none.
type Reference struct {
	Call   string `json:"call"`
	Digest string `json:"digest,omitempty"`
}

// Stored describes the signed receipts on the bridge's disk for a block that it counted.
// Both figures are the least over the block's items.
type Stored struct {
	Block     uint64 `json:"block"`
	Signers   int    `json:"signers"`
	Survivors int    `json:"survivors"` // signers that serve, and outlive the blackout
}

// Held lists blocks that a client verified while it could reach only this host's peer.
type Held struct {
	Blocks []uint64 `json:"blocks"`
}

// Fresh spans from a block's becoming final until a new client traced it by hash, or gave up.
type Fresh struct {
	Block  uint64 `json:"block"`
	Traced bool   `json:"traced"`
}

// Liar is a trace by a new client that could reach only a lying peer.
type Liar struct {
	Outcome
	Banned     bool `json:"banned"`
	AskedAgain int  `json:"asked_again"` // datagrams to the liar from the next process on the same state folder
	Pinged     int  `json:"pinged"`      // its pings, which are not among those
}

// Usage is the most that a host's peer was seen to take.
type Usage struct {
	Folder     int64     `json:"folder"`
	Items      int64     `json:"items"` // the part of the folder that is bundles, locators and code
	Resident   int64     `json:"resident"`
	ResidentAt time.Time `json:"resident_at"`
}

// Recovery is what a peer showed, with no other peer running, after it lost power.
type Recovery struct {
	ReusedLap bool   `json:"reused_lap"` // its journal was being overwritten
	Asked     int    `json:"asked"`      // items that it had signed for
	Missing   string `json:"missing,omitempty"`
}

// A Rescue spans from deaths that left a shard on fewer than 5 hosts until it was on 5 again, or the wait ended.
// Each figure is the least over the shard's items.
type Rescue struct {
	Shard  string `json:"shard"`
	Before int    `json:"before"`
	After  int    `json:"after"`
}

// A Wait spans until something that is promised within a limit came true. It has a problem if that never happened.
type Wait struct {
	Name    string        `json:"name"`
	Limit   time.Duration `json:"limit"`
	Before  string        `json:"before,omitempty"` // the last problem before it came true
	Problem string        `json:"problem,omitempty"`
}

// A Probe is one documented behaviour that was tried. It has a problem if it did not hold.
type Probe struct {
	Name    string `json:"name"`
	Problem string `json:"problem,omitempty"`
	// Block, unless it is zero, is the stored block that the behaviour needs.
	Block uint64 `json:"block,omitempty"`
}

// Done ends a host's record.
type Done struct {
	Banned []int `json:"banned"` // hosts that its clients banned
}

// A Writer appends one host's events to a file. It is safe for concurrent use.
type Writer struct {
	host int
	mu   sync.Mutex
	file *os.File
	err  error
}

// Path is where a host's record lies in a folder.
func Path(dir string, host int) string { return filepath.Join(dir, fmt.Sprintf("host-%d.jsonl", host)) }

// Create starts a host's record in a folder.
func Create(dir string, host int) (*Writer, error) {
	file, err := os.Create(Path(dir, host))
	if err != nil {
		return nil, err
	}
	return &Writer{host: host, file: file}, nil
}

// Add records an event. It ends now, and starts now too, unless it says otherwise.
func (w *Writer) Add(e Event) {
	e.Host = w.host
	if e.To.IsZero() {
		e.To = time.Now()
	}
	if e.From.IsZero() {
		e.From = e.To
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(e)
	}
}

// Probe records whether a documented behaviour held.
func (w *Writer) Probe(name string, problem error) { w.ProbeBlock(name, 0, problem) }

// ProbeBlock is [Writer.Probe] for a behaviour that is promised only while a stored block has an honest signer left.
func (w *Writer) ProbeBlock(name string, block uint64, problem error) {
	p := Probe{Name: name, Block: block}
	if problem != nil {
		p.Problem = problem.Error()
	}
	w.Add(Event{Probe: &p})
}

// Close returns the first error of any write.
func (w *Writer) Close() error {
	return errors.Join(w.err, w.file.Close())
}

// Read merges records in order of time.
func Read(paths ...string) ([]Event, error) {
	var events []Event
	for _, path := range paths {
		more, err := read(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		events = append(events, more...)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return a.To.Compare(b.To) })
	return events, nil
}

func read(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []Event
	for in := json.NewDecoder(file); ; {
		var e Event
		if err := in.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}
