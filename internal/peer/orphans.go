package peer

import (
	"context"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/replica/census"
)

// presumeOrphans has a folder that once had no manifest answer for every block that the network has lost, since
// it cannot tell whether it had them. It tries until most known peers have been heard, or ctx ends.
func (s *session) presumeOrphans(ctx context.Context) error {
	const entries, retryAfter = 16, 10 * time.Second
	for s.store.Unlisted() {
		root := *s.root
		root.Bootstrap = slices.Clone(root.Bootstrap)
		for _, c := range s.table.Nearest(uint64(s.contact.ID), entries) {
			root.Bootstrap = append(root.Bootstrap, c.Addr.String())
		}
		taker := census.New(&root, s.endpoint, s.verifier)
		orphans, err := taker.Orphans(ctx, max(s.table.Size()/2, 1)+1)
		if taker.Close(); err == nil {
			return s.store.Presume(orphans)
		}
		s.logger.Warn("before it retires, the peer must ask the network for lost blocks", "err", err)
		if beat.Sleep(ctx, retryAfter) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
