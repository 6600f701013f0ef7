package netsim

import (
	"net/netip"
	"sync"
	"time"
)

// coldAfter is how long a path stays ready with nothing sent on it.
const coldAfter = 30 * time.Second

// Cold returns a model in which a path between two addresses has to be set up
// before use, as in a mesh of tunnels. That takes up to setup, and packets wait
// for it. Unlike other models it remembers what has been sent.
func Cold(model Model, setup time.Duration) Model {
	return &cold{Model: model, setup: setup, paths: map[[2]netip.Addr]coldPath{}}
}

type cold struct {
	Model
	setup time.Duration

	mu    sync.Mutex
	paths map[[2]netip.Addr]coldPath
}

type coldPath struct{ ready, used time.Time }

func (c *cold) Between(from, to netip.AddrPort) Path {
	path, now, ends := c.Model.Between(from, to), time.Now(), [2]netip.Addr{from.Addr(), to.Addr()}
	if from.Addr() == to.Addr() {
		return path
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.paths[ends]
	if now.Sub(p.used) > coldAfter {
		p.ready = now.Add(time.Duration(hashAddr(hashAddr(0, from), to) % uint64(c.setup)))
	}
	c.paths[ends] = coldPath{p.ready, now}
	path.Delay += max(0, p.ready.Sub(now))
	return path
}
