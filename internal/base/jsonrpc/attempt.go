package jsonrpc

import (
	"context"
	"sync"
)

// An attempt is one run of a call. Its method may leave an effect until it is known whether the caller has the result.
type attempt struct {
	host string
	// written says that the whole result has been given to the response.
	written bool

	mu      sync.Mutex // a method that is stuck may outlive its request
	then    func(sent bool)
	settled bool
}

type attemptKey struct{}

// OnAnswer is how a method has an effect on a server that may run it twice, or drop its result. F is called once, with
// whether the result of this run has been sent whole, to a connection that had not ended. That is before the call is run again, and before the answer ends.
// An earlier f of the same run is told that its result is not sent.
func OnAnswer(ctx context.Context, f func(sent bool)) {
	a := ctx.Value(attemptKey{}).(*attempt)
	a.mu.Lock()
	if !a.settled {
		a.then, f = f, a.then
	}
	a.mu.Unlock()
	if f != nil {
		f(false)
	}
}

// Host names the machine that has called a method, as the budget does.
func Host(ctx context.Context) string { return ctx.Value(attemptKey{}).(*attempt).host }

// settle does nothing for a nil attempt.
func (a *attempt) settle(sent bool) {
	if a == nil {
		return
	}
	a.mu.Lock()
	f := a.then
	a.then, a.settled = nil, true
	a.mu.Unlock()
	if f != nil {
		f(sent && a.written)
	}
}

// attempts has the last attempt at each call of one request.
type attempts struct {
	host string
	mu   sync.Mutex
	last map[int]*attempt
}

// begin gives up the call's earlier attempt.
func (as *attempts) begin(ctx context.Context, c call) (context.Context, *attempt) {
	a := &attempt{host: as.host}
	as.mu.Lock()
	if as.last == nil {
		as.last = map[int]*attempt{}
	}
	earlier := as.last[c.index]
	as.last[c.index] = a
	as.mu.Unlock()
	earlier.settle(false)
	return context.WithValue(ctx, attemptKey{}, a), a
}

// haveEffects reports whether any waits to be settled. No call may begin afterwards.
func (as *attempts) haveEffects() bool {
	for _, a := range as.last {
		a.mu.Lock()
		has := a.then != nil
		a.mu.Unlock()
		if has {
			return true
		}
	}
	return false
}

// settle is told whether the request's response has been sent. No call may begin afterwards.
func (as *attempts) settle(sent bool) {
	for _, a := range as.last {
		a.settle(sent)
	}
}
