package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
)

// maxSockets leaves most connections to HTTP, since a socket that waits for events is not closed for being idle.
const maxSockets = maxConnections / 4

// sockets serves JSON-RPC over WebSocket, and passes other requests on. A [guard] must come before it.
type sockets struct {
	server *jsonrpc.Server
	events *events
	others http.Handler
	// spare bounds the messages in progress besides one of each socket.
	spare chan struct{}

	mu sync.Mutex
	// open has each host's sockets, oldest first.
	open map[string][]*jsonrpc.Socket
	// turns has the hostTurns of those hosts.
	turns map[string]*semaphore.Weighted
	count int
}

func newSockets(server *jsonrpc.Server, events *events, others http.Handler) *sockets {
	return &sockets{
		server: server, events: events, others: others, spare: make(chan struct{}, maxSockets),
		open: map[string][]*jsonrpc.Socket{}, turns: map[string]*semaphore.Weighted{},
	}
}

func asksForSocket(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
}

func (s *sockets) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !asksForSocket(r) {
		s.others.ServeHTTP(w, r)
		return
	}
	host, socket := jsonrpc.HostOf(r), jsonrpc.NewSocket(r, s.spare)
	defer socket.Close()
	turns, ok := s.admit(host, socket)
	if !ok {
		http.Error(w, "this gateway has no room for another WebSocket from your address", http.StatusServiceUnavailable)
		return
	}
	defer s.leave(host, socket)
	ctx, cancel := context.WithCancel(r.Context())
	session := s.events.newSession(ctx, host, turns, socketSubscriber{socket})
	defer session.pushing.Wait()
	defer cancel()
	socket.Serve(w, s.server, func(ctx context.Context) context.Context {
		return query.WithSharedPoll(context.WithValue(ctx, sessionKey{}, session), 0)
	})
}

type socketSubscriber struct{ socket *jsonrpc.Socket }

func (s socketSubscriber) Notify(ctx context.Context, params ...[]byte) error {
	return s.socket.Notify(ctx, slices.Concat([][]byte{[]byte(`{"jsonrpc":"2.0","method":"eth_subscription","params":`)}, params, [][]byte{[]byte("}")})...)
}

func (s socketSubscriber) GiveUp(reason query.Reason, why string) {
	s.socket.GiveUp(string(reason) + ": " + why)
}

// admit finds a place for a socket. If none is free, it takes that of the newest socket of the host with the most, if that is fairer.
func (s *sockets) admit(host string, socket *jsonrpc.Socket) (hostTurns *semaphore.Weighted, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == maxSockets {
		richest := host
		for other, held := range s.open {
			if len(held) > len(s.open[richest]) {
				richest = other
			}
		}
		held := s.open[richest]
		if len(held) <= len(s.open[host])+1 {
			return nil, false
		}
		s.drop(richest, held[len(held)-1])
	}
	s.open[host], s.count = append(s.open[host], socket), s.count+1
	if s.turns[host] == nil {
		s.turns[host] = semaphore.NewWeighted(hostCatchingUp)
	}
	return s.turns[host], true
}

func (s *sockets) leave(host string, socket *jsonrpc.Socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drop(host, socket)
}

func (s *sockets) drop(host string, socket *jsonrpc.Socket) {
	if i := slices.Index(s.open[host], socket); i >= 0 {
		socket.Close()
		if s.open[host], s.count = slices.Delete(s.open[host], i, i+1), s.count-1; len(s.open[host]) == 0 {
			delete(s.open, host)
			delete(s.turns, host)
		}
	}
}
