package query

import "context"

type lingeringKey struct{}

// OnLingering returns a context in which [Backend.Locate] calls f, from its own goroutine, if its search goes on only
// for the sake of silent peers. That may take until the deadline and needs no line, so other work should not wait for it.
func OnLingering(ctx context.Context, f func()) context.Context {
	outer := Lingering(ctx)
	return context.WithValue(ctx, lingeringKey{}, func() {
		outer()
		f()
	})
}

// Lingering returns what a search with this context calls when it begins to linger.
func Lingering(ctx context.Context) func() {
	if f, ok := ctx.Value(lingeringKey{}).(func()); ok {
		return f
	}
	return func() {}
}
