package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	loads  = flag.String("loads", "", "then measure goodput, at these multiples of each gateway's capacity, such as 1,2,5,10")
	crowds = flag.Int("callers", 0, "with -loads: first have so many callers ask again as soon as they hear")
	stall  = flag.Duration("stall", 0, "with -loads: stop all peers for so long, 2 s into each load")
	length = flag.Duration("length", 15*time.Second, "with -loads: how long each lasts. Its last two thirds count")
)

// giveUp is when a caller does, as viem's.
const giveUp = 10 * time.Second

// An outcome is what became of one request.
type outcome struct {
	began, took time.Duration
	answered    bool
}

// A pool keeps connections, and opens another whenever all are in use. It costs far less than net/http's.
type pool struct {
	addr  string
	wrong atomic.Int64
	mu    sync.Mutex
	idle  []*connection
}

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// ask reports whether the answer came. Like any client, it tries again if the server has closed a kept connection.
func (p *pool) ask(t trace, deadline time.Time) bool {
	var c *connection
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		c, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	p.mu.Unlock()
	kept := c != nil
	if !kept {
		conn, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", p.addr) //nolint:noctx // the deadline ends it
		if err != nil {
			return false
		}
		c = &connection{conn, bufio.NewReader(conn)}
	}
	got, last, err := c.exchange(t.request, deadline)
	if err != nil || last {
		_ = c.Close()
	} else {
		p.mu.Lock()
		p.idle = append(p.idle, c)
		p.mu.Unlock()
	}
	if err != nil {
		return kept && !errors.Is(err, os.ErrDeadlineExceeded) && p.ask(t, deadline)
	}
	answered := bytes.Contains(got[:min(len(got), 40)], []byte(`"result"`))
	if answered && !bytes.Equal(got, t.want) {
		p.wrong.Add(1)
	}
	return answered
}

func (c *connection) exchange(request string, deadline time.Time) (body []byte, last bool, err error) {
	_ = c.SetDeadline(deadline)
	if _, err := fmt.Fprintf(c, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(request), request); err != nil {
		return nil, true, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, true, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return body, response.Close, err
}

// capacity returns the traces a second that 32 callers get.
func (p *pool) capacity(traces []trace) float64 { return p.serve(traces, 32, 4*time.Second) }

// serve returns the traces a second that some callers get, each of which waits for its answer.
func (p *pool) serve(traces []trace, count int, span time.Duration) float64 {
	var next, answers atomic.Int64
	var callers sync.WaitGroup
	end := time.Now().Add(span)
	for range count {
		callers.Go(func() {
			for time.Now().Before(end) {
				if p.ask(traces[next.Add(1)%int64(len(traces))], time.Now().Add(giveUp)) && time.Now().Before(end) {
					answers.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return float64(answers.Load()) / span.Seconds()
}

// offer sends requests at random times, whatever becomes of the earlier ones.
func (p *pool) offer(traces []trace, rate float64) []outcome {
	var outcomes []outcome
	random := rand.New(rand.NewPCG(*seed, 1))
	for at := time.Duration(0); at < *length; at += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
		outcomes = append(outcomes, outcome{began: at})
	}
	var asking sync.WaitGroup
	start := time.Now()
	for i := range outcomes {
		o, t := &outcomes[i], traces[random.IntN(len(traces))]
		due := start.Add(o.began)
		time.Sleep(time.Until(due))
		asking.Go(func() { o.answered, o.took = p.ask(t, due.Add(giveUp)), time.Since(due) })
	}
	asking.Wait()
	return outcomes
}

// overload prints what a gateway serves at each load.
func (g *gateway) overload(ctx context.Context, traces []trace) error {
	p := &pool{addr: strings.TrimPrefix(g.url, "http://")}
	p.capacity(traces) // to warm up
	capacity := p.capacity(traces)
	if *crowds > 0 {
		fmt.Printf("%s: 32 callers get %.0f, and %d get %.0f\n", g.Path, capacity, *crowds, p.serve(traces, *crowds, *length))
	}
	for text := range strings.SplitSeq(*loads, ",") {
		times, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return err
		}
		if *stall > 0 {
			time.AfterFunc(2*time.Second, func() { g.signalPeers(syscall.SIGSTOP) })
			time.AfterFunc(2*time.Second+*stall, func() { g.signalPeers(syscall.SIGCONT) })
		}
		outcomes, before := p.offer(traces, times*capacity), capacity
		capacity = p.capacity(traces) // it drifts on a shared machine
		fmt.Printf("%s at %v times %.0f (then %.0f): %s\n", g.Path, times, before, capacity, summarize(outcomes, (before+capacity)/2))
	}
	if wrong := p.wrong.Load(); wrong > 0 {
		return fmt.Errorf("%d answers are wrong", wrong)
	}
	return ctx.Err()
}

func (g *gateway) signalPeers(s syscall.Signal) {
	for _, peer := range g.peers {
		_ = syscall.Kill(peer.PID, s) // one that has died cannot stall
	}
}

func summarize(outcomes []outcome, capacity float64) string {
	var waits []time.Duration
	var slowest, lastBad time.Duration
	late, from := 0, *length/3
	for _, o := range outcomes {
		if end := o.began + o.took; o.answered && end >= from && end < *length {
			waits = append(waits, o.took)
		}
		if slowest = max(slowest, o.took); o.took > 8*time.Second {
			late++
		}
		if !o.answered || o.took > time.Second/2 {
			lastBad = o.began
		}
	}
	goodput := float64(len(waits)) / (*length - from).Seconds()
	slices.Sort(waits)
	text := fmt.Sprintf("goodput %.0f (%.0f%%), median %v, slowest %v, %d of %d after 8 s", goodput, 100*goodput/capacity,
		append(waits, 0)[len(waits)/2].Round(time.Millisecond), slowest.Round(time.Millisecond), late, len(outcomes))
	if *stall > 0 {
		text += fmt.Sprintf(", all answered within 0.5 s from %v after the stall", max(lastBad-2*time.Second-*stall, 0).Round(100*time.Millisecond))
	}
	return text
}

// isolate gives a gateway the last of this process's cores, and moves the peers and this process to the others.
func (g *gateway) isolate(own unix.CPUSet) error {
	var last unix.CPUSet
	for core := len(own)*64 - 1; last.Count() == 0; core-- {
		if own.IsSet(core) {
			last.Set(core)
			own.Clear(core)
		}
	}
	err := pin(g.Process.Pid, last)
	for _, p := range append([]process{{os.Getpid()}}, g.peers...) {
		err = errors.Join(err, pin(p.PID, own))
	}
	return err
}

func pin(pid int, cores unix.CPUSet) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		err = errors.Join(err, unix.SchedSetaffinity(id, &cores))
	}
	return err
}

// measureLoads overloads each gateway in turn, with three transactions of each block.
func measureLoads(ctx context.Context, gateways []*gateway, archive string, order []int, random *rand.Rand) error {
	var own unix.CPUSet
	traces, err := draw(ctx, archive, slices.Repeat(order, 3), random)
	err = errors.Join(err, unix.SchedGetaffinity(0, &own))
	for _, g := range gateways {
		if err == nil {
			err = g.isolate(own)
		}
		if err == nil {
			err = g.overload(ctx, traces)
		}
	}
	return err
}
