// Package workload reads and writes what the world does to a network: a
// scenario, and a list of timed requests. docs/workloads.md gives the format.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// The files in a workload's folder.
const (
	ScenarioFile = "scenario.json"
	RequestsFile = "requests.jsonl"
)

// A Workload is a scenario with its requests, sorted by time.
type Workload struct {
	Scenario
	Requests []Request
}

// Load reads and validates the workload in a folder.
func Load(dir string) (*Workload, error) {
	scenario, err := LoadScenario(filepath.Join(dir, ScenarioFile))
	if err != nil {
		return nil, err
	}
	requests, err := parseFile(filepath.Join(dir, RequestsFile), ParseRequests)
	if err != nil {
		return nil, err
	}
	w := &Workload{scenario, requests}
	if n := w.peersEver(); n > MaxPeers {
		return nil, fmt.Errorf("%s: churn and joins would bring about %.0f peers in all, and the limit is %d", dir, n, MaxPeers)
	}
	return w, nil
}

// peersEver returns about how many peers take part, at one time or another.
func (w *Workload) peersEver() float64 {
	peers := float64(w.Peers) * (1 + w.ChurnPerHour*w.End().Hours())
	for _, e := range w.Events {
		switch e.Do {
		case Join:
			peers += e.Share * float64(w.Peers)
		case Surround:
			peers += float64(e.Count)
		}
	}
	return peers
}

// LoadScenario reads and validates a scenario.json.
func LoadScenario(path string) (Scenario, error) { return parseFile(path, ParseScenario) }

func parseFile[T any](path string, parse func([]byte) (T, error)) (v T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return v, fmt.Errorf("reading the workload: %w", err)
	}
	if v, err = parse(data); err != nil {
		return v, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

// Save writes the workload into a folder, which it creates if need be.
func (w *Workload) Save(dir string) error {
	scenario, err := json.MarshalIndent(w.Scenario, "", "  ")
	if err != nil {
		return err
	}
	var requests bytes.Buffer
	lines := json.NewEncoder(&requests)
	for _, r := range w.Requests {
		if err := lines.Encode(r); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, ScenarioFile), append(scenario, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, RequestsFile), requests.Bytes(), 0o644))
}

// End returns the time of the last request, or of the end of the last fault.
func (w *Workload) End() time.Duration {
	var end time.Duration
	if n := len(w.Requests); n > 0 {
		end = w.Requests[n-1].At()
	}
	for _, e := range w.Events {
		end = max(end, (e.At + e.For).Duration())
	}
	return end
}

// Seconds is a time in a scenario.
type Seconds float64

// maxSeconds, ten years, keeps every sum of times within a [time.Duration].
const maxSeconds = 10 * 365 * 24 * 3600

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Count turns a share of n into a whole number: rounded, and at least 1 if
// the share is above 0 and there is anything to take.
func Count(share float64, n int) int {
	if share <= 0 || n == 0 {
		return 0
	}
	return max(1, int(math.Round(share*float64(n))))
}

// decode reads exactly one JSON object into v, and refuses fields that v lacks.
func decode(data []byte, v any) error {
	dec := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	dec.DisallowUnknownFields()
	var mismatch *json.UnmarshalTypeError
	switch err := dec.Decode(v); {
	case errors.As(err, &mismatch):
		return fmt.Errorf("%q cannot be %s", mismatch.Field, mismatch.Value)
	case errors.Is(err, io.EOF):
		return errors.New("empty, where a JSON object should be")
	case err != nil:
		return err
	}
	if _, err := dec.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the JSON object")
	}
	return nil
}

// problems collects everything that is wrong with one input.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) between(field string, v, least, most float64) {
	p.require(v >= least && v <= most, "%s is %v, and must be from %v to %.0f", field, v, least, most)
}

func (p *problems) add(err error) {
	if err != nil {
		*p = append(*p, err)
	}
}

// oneOf finds name among the choices, whatever its case.
func oneOf[T ~string](what, name string, choices ...T) (T, error) {
	names := make([]string, len(choices))
	for i, c := range choices {
		if strings.EqualFold(strings.TrimSpace(name), string(c)) {
			return c, nil
		}
		names[i] = string(c)
	}
	return "", fmt.Errorf("%s %q is not one of %s", what, name, strings.Join(names, ", "))
}

// spell replaces *v by the choice that it names.
func spell[T ~string](p *problems, what string, v *T, choices ...T) {
	choice, err := oneOf(what, string(*v), choices...)
	*v = choice
	p.add(err)
}
