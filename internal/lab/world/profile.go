package world

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// Profile ends the profiles of this process and of its peers. Unless name is empty it begins others in dir.
// With no dir it does nothing. The next call writes those of the processor. Those of the heap are written as a process's memory grows.
func (r *Real) Profile(dir, name string) error {
	if dir == "" {
		return nil
	}
	own, peers := "", ""
	if name != "" {
		own, peers = filepath.Join(dir, name+"-lab"), filepath.Join(dir, name+"-peer")
	}
	r.eachChild(func(c *child) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.tell(order{Profile: &peers})
	})
	return r.profile.restart(own)
}

// A profile is the process's profiles of one stage. It is safe for concurrent use.
type profile struct {
	mu  sync.Mutex
	cpu *os.File
	// counters gets a line each time that a peer is measured.
	counters string
	// heap names the heap's file, which was last written with rss bytes resident.
	heap string
	rss  int64
}

// restart ends the profiles. Unless prefix is empty it begins others, in files whose names begin so.
func (p *profile) restart(prefix string) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cpu != nil {
		pprof.StopCPUProfile()
		err, p.cpu = p.cpu.Close(), nil
	}
	if err != nil || prefix == "" {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(prefix), 0o755); err != nil {
		return err
	}
	prefix = fmt.Sprint(prefix, "-", os.Getpid())
	file, err := os.Create(prefix + ".pprof")
	if err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return errors.Join(err, file.Close())
	}
	p.cpu, p.counters, p.heap, p.rss = file, prefix+".jsonl", prefix+".heap", 0
	return nil
}

// noteCounters adds a line of JSON beside the profiles, if any are being written.
func (p *profile) noteCounters(counters func() any, log *slog.Logger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cpu == nil {
		return
	}
	file, err := os.OpenFile(p.counters, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(map[string]any{"at": time.Now().Unix(), "counters": counters()}), file.Close())
	}
	if err != nil {
		log.Error("writing the counters", "error", err)
	}
}

// noteMemory writes the heap's profile again whenever the memory has grown by an
// eighth. So it shows about the stage's peak, even of a process that the kernel then kills.
func (p *profile) noteMemory(rss int64, log *slog.Logger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cpu == nil || rss <= p.rss+p.rss/8 {
		return
	}
	p.rss = rss
	file, err := os.Create(p.heap + ".new")
	if err == nil {
		err = errors.Join(pprof.WriteHeapProfile(file), file.Close())
	}
	if err == nil {
		err = os.Rename(file.Name(), p.heap)
	}
	if err != nil {
		log.Error("writing a heap profile", "error", err)
	}
}
