package main

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// calls counts the calls of all members, and the bytes of their requests and replies, by purpose.
type calls struct {
	mu           sync.Mutex
	count, bytes map[string]int
}

type counted struct {
	routing.Caller
	*calls
}

func (c counted) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	purpose := purposeOf(ask.Body)
	reply, err := c.Caller.Do(ctx, to, ask)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count[purpose]++
	c.bytes[purpose] += len(ask.Body) + len(reply.Body)
	return reply, err
}

func purposeOf(request []byte) string {
	switch wire.Type(request[0]) {
	case wire.TypeSlice:
		return "slice"
	case wire.TypeChanges:
		return "changes"
	case wire.TypeNearest:
		return "nearest"
	case wire.TypePing:
		var stack [12]uintptr
		for _, pc := range stack[:runtime.Callers(3, stack[:])] {
			if name := runtime.FuncForPC(pc).Name(); strings.Contains(name, ".pass") {
				return "landmark"
			} else if strings.Contains(name, ".pingSample") {
				return "vet"
			}
		}
		return "ping"
	}
	return "reach"
}

// take returns what each of so many members has done since the last time.
func (c *calls) take(members int) (text string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, purpose := range slices.Sorted(maps.Keys(c.count)) {
		text += fmt.Sprintf(" %s %.1f", purpose, float64(c.count[purpose])/float64(members))
		if kb := c.bytes[purpose] / members / 1000; kb > 0 && purpose != "ping" && purpose != "landmark" {
			text += fmt.Sprintf(" (%d KB)", kb)
		}
	}
	c.count, c.bytes = map[string]int{}, map[string]int{}
	return text
}
