package light

import (
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
)

// Fetcher shows tests what a client has learnt.
func (c *Client) Fetcher() *fetch.Fetcher { return c.fetcher }

// Unhurried returns a client that has adopted all the bans that it will, and whose requests wait for a busy disk.
func Unhurried(c *Client, err error) (*Client, error) {
	if err == nil {
		<-c.folder.adopting.done
		c.folder.timeout = time.Minute
	}
	return c, err
}

// StallSaving holds up the saving of a client's news, as a frozen disk would, until thaw is called.
func (c *Client) StallSaving() (thaw func()) {
	<-c.folder.adopting.done
	stalled := &job{done: make(chan struct{})}
	c.folder.loading = stalled
	return func() { close(stalled.done) }
}
