package jsonrpc

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestCallerThatHalfClosesIsAnsweredAndOneThatHangsUpIsNot(t *testing.T) {
	s := testServer()
	s.Timeout = time.Minute
	began, ended := make(chan bool, 1), make(chan error, 1)
	s.Methods["sleep"] = func(ctx context.Context, p Params) (any, error) {
		var length time.Duration
		began <- p.Read(1, &length) == nil
		select {
		case <-time.After(length):
		case <-ctx.Done():
		}
		ended <- ctx.Err()
		return strings.Repeat("z", 2*minCompressed), ctx.Err()
	}
	server := httptest.NewServer(s)
	defer server.Close()
	send := func(length time.Duration) *net.TCPConn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		body := request("sleep", fmt.Sprintf("[%d]", length))
		fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		<-began
		return conn.(*net.TCPConn)
	}

	conn := send(10 * probeEvery)
	defer conn.Close()
	if err := conn.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var body io.Reader = response.Body
	if response.Header.Get("Content-Encoding") == "gzip" { // on a machine so busy that no probe was sent
		body, _ = gzip.NewReader(body)
	}
	var answer struct{ Result string }
	if err := errors.Join(json.NewDecoder(body).Decode(&answer), <-ended); err != nil || len(answer.Result) != 2*minCompressed {
		t.Errorf("after a half-close: %d bytes, and %v", len(answer.Result), err)
	}

	send(time.Hour).Close()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("after a hang-up the call ended with %v", err)
	}
}
