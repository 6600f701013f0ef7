package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderSize = 16 << 10
	idleTimeout   = 2 * time.Minute
)

// Serve answers HTTP on a listener until ctx ends, then lets the requests in
// progress finish for a moment.
func Serve(ctx context.Context, l net.Listener, h http.Handler) error {
	return serve(ctx, l, h, func() (waiting, limit int) { return backlogOf(l) })
}

func serve(ctx context.Context, l net.Listener, h http.Handler, backlog func() (waiting, limit int)) error {
	callers := newConnLimiter(ctx.Done(), backlog)
	server := &http.Server{
		Handler: callers.watch(h), ConnContext: callers.admit, ConnState: callers.note, MaxHeaderBytes: maxHeaderSize,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 30 * time.Second, IdleTimeout: idleTimeout,
	}
	defer callers.dismissSockets(func(*guest) bool { return true })
	ended := make(chan error, 1)
	go func() { ended <- server.Serve(listener{l}) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	err := server.Shutdown(grace)
	if errors.Is(err, context.DeadlineExceeded) {
		err = server.Close()
	}
	if serving := <-ended; !errors.Is(serving, http.ErrServerClosed) {
		return serving
	}
	return err
}
