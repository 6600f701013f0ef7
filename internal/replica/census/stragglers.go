package census

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// fewHellos cross a line of 64 kbit/s within their time.
const fewHellos = 8

// retry greets the silent again, a few at a time and in random order, until none of a few answers.
// The crawl's own greetings may have filled the line. It must have ended.
func (c *crawl) retry(ctx context.Context) {
	var silent []transport.Contact
	for to := range c.tried {
		if !c.live[to.ID] {
			silent = append(silent, to)
		}
	}
	for few := range slices.Chunk(silent, fewHellos) {
		before := len(c.live)
		for _, to := range few {
			c.tasks.Go(func() { c.visit(ctx, to) })
		}
		if c.tasks.Wait(); len(c.live) == before {
			return
		}
	}
}
