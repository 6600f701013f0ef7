package light

import "github.com/larchain/tracewell/internal/overlay/fetch"

// Fetcher shows tests what a client has learnt.
func (c *Client) Fetcher() *fetch.Fetcher { return c.fetcher }
