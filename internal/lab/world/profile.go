package world

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// Profile ends the CPU profiles of this process and of its peers. Unless name
// is empty it begins others in dir, which the next call writes.
func (r *Real) Profile(dir, name string) error {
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

// A profile is the process's CPU profile. One goroutine at a time uses it.
type profile struct{ file *os.File }

// restart ends the profile. Unless prefix is empty it begins another, in a file whose name begins so.
func (p *profile) restart(prefix string) (err error) {
	if p.file != nil {
		pprof.StopCPUProfile()
		err, p.file = p.file.Close(), nil
	}
	if err != nil || prefix == "" {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(prefix), 0o755); err != nil {
		return err
	}
	file, err := os.Create(fmt.Sprintf("%s-%d.pprof", prefix, os.Getpid()))
	if err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return errors.Join(err, file.Close())
	}
	p.file = file
	return nil
}
