// Package panics confines a bug to the request that met it. A [Group] carries a
// goroutine's panic to its owner, and [Catch] makes it the request's error.
package panics

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// An Error is a panic that was caught.
type Error struct {
	Value any
	// Stack is that of the goroutine in which the panic began.
	Stack []byte
}

func (e *Error) Error() string {
	return fmt.Sprintf("a bug in this program: %v\n\n%s", e.Value, e.Stack)
}

// Catch returns the error of f, or an [*Error] if it panics.
func Catch(f func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Error:
			err = value
		default:
			err = &Error{value, debug.Stack()}
		}
	}()
	return f()
}

// A Group is a [sync.WaitGroup] whose goroutines panic in the one that waits for them.
type Group struct {
	running sync.WaitGroup
	first   atomic.Pointer[error]
}

// Go calls f in a new goroutine.
func (g *Group) Go(f func()) {
	g.running.Go(func() {
		if err := Catch(func() error { f(); return nil }); err != nil {
			g.first.CompareAndSwap(nil, new(err))
		}
	})
}

// Wait waits for all goroutines, and then panics if one of them did.
func (g *Group) Wait() {
	g.running.Wait()
	if err := g.first.Swap(nil); err != nil {
		panic(*err)
	}
}
