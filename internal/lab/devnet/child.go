package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/lab/proc"
)

// A child is one of a devnet's processes.
type child struct {
	*proc.Process
	name string
	log  string
}

// spawn starts the program with args. Its log goes to logs/NAME.log.
func (n *Net) spawn(name string, stdout io.Writer, args ...string) (*child, error) {
	return n.spawnOther(n.config.Program, name, stdout, args...)
}

func (n *Net) spawnOther(program, name string, stdout io.Writer, args ...string) (*child, error) {
	if err := os.MkdirAll(n.path("logs"), 0o755); err != nil {
		return nil, err
	}
	c := &child{name: name, log: n.path("logs", name+".log")}
	cmd := exec.Command(program, args...)
	cmd.Stdout = stdout
	var err error
	if c.Process, err = proc.StartLogged(cmd, c.log); err != nil {
		return nil, fmt.Errorf("starting the %s: %w", name, err)
	}
	n.children = append(n.children, c)
	return c, nil
}

// ended returns nil while the child runs, and then an error with its last words.
func (c *child) ended() error {
	select {
	case <-c.Done():
	default:
		return nil
	}
	return c.failure(fmt.Sprintf("ended early (%v)", c.Wait()))
}

func (c *child) failure(what string) error {
	log, _ := os.ReadFile(c.log) // Without it, there is just less to say.
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s %s. The end of %s:\n  %s", c.name, what, c.log, strings.Join(lines[max(0, len(lines)-8):], "\n  "))
}

// await calls ready until it holds, unless ctx or one of the children ends first.
func await(ctx context.Context, ready func() (bool, error), children ...*child) error {
	for {
		began := time.Now()
		if ok, err := ready(); ok || err != nil {
			return err
		}
		for _, c := range children {
			if err := c.ended(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(50*time.Millisecond + time.Since(began)): // Asking must not slow the children.
		}
	}
}

// A stall measures how long a growing number has stood still.
type stall struct {
	best  int64
	since time.Time
}

func (s *stall) observe(value int64) time.Duration {
	if value > s.best || s.since.IsZero() {
		s.best, s.since = value, time.Now()
	}
	return time.Since(s.since)
}

// statusAt reads the status of the child that serves it at page.
func statusAt[S any](ctx context.Context, page netip.AddrPort) (s S, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+page.String()+"/status", nil)
	if err != nil {
		return s, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&s)
	return s, err
}
