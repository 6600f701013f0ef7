package gateway

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"
)

// What the system takes of an answer in one go, it must lose before it takes more. So that is how much a caller can read unseen.
func TestLittleOfAnAnswerWaitsUnreadInTheSystem(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	taken, ended := make(chan int), make(chan error)
	go func() {
		ended <- Serve(ctx, l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
			n, _ := w.Write(make([]byte, 16<<20))
			taken <- n
		}))
	}()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.(*net.TCPConn).SetReadBuffer(64 << 10); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Write([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")); err != nil {
		t.Fatal(err)
	}
	if n := <-taken; n > 1<<20 {
		t.Errorf("the system took %d bytes", n)
	}
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
