package gateway

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// A conn knows whether the server is waiting for its caller. On a busy processor the caller may have done its part long ago.
type conn struct {
	net.Conn
	reads, writes atomic.Int32 // in progress
	// heard says that a whole request is in hand. Until the next is due, net/http reads only to notice a hang-up.
	heard atomic.Bool
	// sendRefusal sends the repeater's.
	sendRefusal func(reply []byte) error

	mu       sync.Mutex
	repeater repeater
}

// Read passes over the requests that the repeater refuses.
func (c *conn) Read(p []byte) (int, error) {
	for {
		n, err := c.read(p)
		c.mu.Lock()
		reply := c.repeater.refuse(p[:n:len(p)])
		if reply == nil {
			c.repeater.passed(p[:n])
		}
		c.mu.Unlock()
		if reply == nil {
			return n, err
		} else if err := c.sendRefusal(reply); err != nil {
			return 0, err
		}
	}
}

// answered is [repeater.answered].
func (c *conn) answered(request *http.Request, reply http.Header, again func([]byte) []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.repeater.answered(request, reply, again)
}

func (c *conn) read(p []byte) (int, error) {
	c.reads.Add(1)
	defer c.reads.Add(-1)
	return c.Conn.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	defer c.writes.Add(-1)
	return c.Conn.Write(p)
}

// CloseWrite lets net/http end a connection with unread bytes so that its answer still arrives.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *conn) awaitsCaller() bool {
	return c.writes.Load() > 0 || c.reads.Load() > 0 && !c.heard.Load() && !hasUnread(c.Conn)
}

// A listener accepts conns.
type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsent(c)
	return &conn{Conn: c}, nil
}
