package world

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/proc"
	"github.com/larchain/tracewell/internal/lab/record"
)

// RealConfig describes a [Real] world.
type RealConfig struct {
	Seed uint64
	// Command starts a process that calls [ServeChild].
	Command []string
	// DataDir gets a folder for each peer, and LogDir a log.
	DataDir, LogDir string
	// PowerLoss says that peers may lose power, which costs them some memory.
	PowerLoss bool
	// Machines, if not nil, makes this world one machine's part of a larger one.
	Machines *Machines
}

// Real is a [World] in which each peer is a process with its own socket and
// folder on this machine.
type Real struct {
	config  RealConfig
	layout  site
	lock    *net.UDPConn
	network *netsim.Network
	profile profile

	// changing is held for reading while a child starts, so that none misses a change of conditions.
	changing   sync.RWMutex
	conditions Conditions

	mu       sync.Mutex
	children map[*child]struct{}
}

// NewReal returns a world with no peers. The caller must close it.
func NewReal(c RealConfig) (*Real, error) {
	if err := os.MkdirAll(c.LogDir, 0o755); err != nil {
		return nil, err
	}
	layout, lock, err := reserveLoopback()
	if err != nil {
		return nil, err
	}
	return &Real{
		config: c, layout: site{c.Machines, layout}, lock: lock, network: netsim.New(netsim.LAN(), c.Seed),
		conditions: Conditions{Links: plan.Links{Seed: c.Seed}}, children: map[*child]struct{}{},
	}, nil
}

// Close kills any peers that are left.
func (r *Real) Close() error {
	r.eachChild(func(c *child) { c.Kill(true) })
	return r.lock.Close()
}

// Simulated implements [World].
func (*Real) Simulated() bool { return false }

// Process implements [World].
func (r *Real) Process() record.Process {
	p := measureProcess(r.network)
	r.profile.noteMemory(p.RSS, slog.Default())
	return p
}

// Listen implements [World].
func (r *Real) Listen(addr netip.AddrPort, role netsim.Role) (*netsim.Conn, error) {
	return r.layout.listen(r.network, addr, role)
}

// Disk implements [World].
func (r *Real) Disk(peer int) Disk { return r.folder(peer) }

func (r *Real) folder(peer int) folder {
	return folder(filepath.Join(r.config.DataDir, strconv.Itoa(peer)))
}

// SetConditions implements [World].
func (r *Real) SetConditions(w Conditions) {
	r.changing.Lock()
	defer r.changing.Unlock()
	r.conditions = w
	w.apply(r.network)
	r.eachChild(func(c *child) { c.setConditions(&w) })
}

func (r *Real) eachChild(do func(*child)) {
	r.mu.Lock()
	children := slices.Collect(maps.Keys(r.children))
	r.mu.Unlock()
	var all sync.WaitGroup
	for _, c := range children {
		all.Go(func() { do(c) })
	}
	all.Wait()
}

// Start implements [World].
func (r *Real) Start(spec node.Spec) (Peer, error) {
	r.changing.RLock()
	defer r.changing.RUnlock()
	log := filepath.Join(r.config.LogDir, strconv.Itoa(spec.Index)+".log")
	c, err := r.spawn(log)
	if err != nil {
		return nil, err
	}
	if _, err := c.ask(birth{spec, string(r.folder(spec.Index)), r.layout, r.conditions, r.config.PowerLoss}); err != nil {
		c.Kill(true)
		return nil, fmt.Errorf("%w: see %s", err, log)
	}
	return c, nil
}

func (r *Real) spawn(log string) (*child, error) {
	theirIn, orders, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirIn.Close()
	replies, theirOut, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, orders.Close())
	}
	defer theirOut.Close()
	cmd := exec.Command(r.config.Command[0], r.config.Command[1:]...)
	if runtime.NumCPU() > 1 {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1") // one core, like the small machine that it stands for
	}
	cmd.Stdin, cmd.Stdout = theirIn, theirOut
	process, err := proc.StartLogged(cmd, log)
	if err != nil {
		return nil, errors.Join(err, orders.Close(), replies.Close())
	}
	c := &child{world: r, process: process, orders: orders, replies: replies, decoder: json.NewDecoder(replies)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.children[c] = struct{}{}
	return c, nil
}

// A child is the lab's end of a peer's process.
type child struct {
	world           *Real
	process         *proc.Process
	orders, replies *os.File

	mu      sync.Mutex // held for one order and its reply
	decoder *json.Decoder
	paused  bool
	missed  *Conditions // while paused
}

// timeout is how long a child may take over an order before it counts as dead.
const timeout = 2 * time.Minute

// ask sends a birth or an order. The caller holds c.mu, or is alone.
func (c *child) ask(message any) (node.Status, error) {
	var r reply
	deadline := time.Now().Add(timeout)
	err := errors.Join(c.orders.SetDeadline(deadline), c.replies.SetDeadline(deadline), json.NewEncoder(c.orders).Encode(message))
	if err == nil {
		err = c.decoder.Decode(&r)
	}
	if err != nil {
		return node.Status{}, fmt.Errorf("the peer's process does not answer: %w", err)
	}
	if r.Error != "" {
		return node.Status{}, errors.New(r.Error)
	}
	return r.Status, nil
}

func (c *child) Do(command node.Command) (node.Status, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ask(order{Command: command})
}

// tell sends an order whose failure the next Do will show. The caller holds c.mu.
func (c *child) tell(o order) {
	if !c.paused {
		_, _ = c.ask(o)
	}
}

func (c *child) setConditions(w *Conditions) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.missed = w
	c.tell(order{Conditions: w})
}

func (c *child) SetPaused(paused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.paused = paused; paused {
		c.process.Signal(syscall.SIGSTOP)
		return
	}
	c.process.Signal(syscall.SIGCONT)
	c.tell(order{Conditions: c.missed})
}

func (c *child) Kill(powerLoss bool) {
	if !powerLoss && c.world.config.PowerLoss {
		c.mu.Lock()
		c.tell(order{Flush: true})
		c.mu.Unlock()
	}
	c.process.Kill()
	_, _ = c.orders.Close(), c.replies.Close() // nothing is buffered in a pipe's end
	c.world.mu.Lock()
	defer c.world.mu.Unlock()
	delete(c.world.children, c)
}
