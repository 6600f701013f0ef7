package bridge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// checkpointWait is how long the peers have to take a new pin's checkpoint.
const checkpointWait = 15 * time.Second

// ErrFewHosts means that the peers kept [PublishPin] from its end.
var ErrFewHosts = errors.New("too few hosts take the link to the new pin")

// PublishPin gives the network all that links an old pin to the newer one in cfg.Root: the source's checkpoint, and the item of
// each epoch that has closed in between. It returns nil once [item.Quorum] hosts have each. It places no block, and where a bridge
// would wait for peers or for its source, it fails.
func PublishPin(ctx context.Context, cfg Config, old history.Anchor) error {
	b, err := Open(cfg)
	if err != nil {
		return err
	}
	var mux wire.Mux
	mux.Handle(b.syncer, logsync.Types...)
	mux.Handle(b.sender, admit.SenderTypes...)
	defer b.listen(&mux)()
	if err := b.log.Pull(ctx, promptFeed{b.sources[0].Source}); err != nil {
		return fmt.Errorf("reading the new checkpoint: %w", err)
	}
	running, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	formed, ended := make(chan struct{}), make(chan error, 2)
	tasks.Go(func() { ended <- b.journal.run(running) })
	tasks.Go(func() { _ = b.placer.run(running) }) // these two end only with their context
	tasks.Go(func() { _ = b.followPeers(running, sync.OnceFunc(func() { close(formed) })) })
	tasks.Go(func() {
		select {
		case <-formed:
			ended <- b.link(running, old)
		case <-running.Done():
		}
	})
	for {
		select {
		case err := <-ended:
			return errors.Join(err, ctx.Err())
		case <-time.After(minBackoff):
		}
		var stuck shortage
		if b.vitals.update(func(v *vitals) { stuck = v.stuck }); stuck.state == NoPeers || stuck.state == NoRoom {
			return fmt.Errorf("%w: %s", ErrFewHosts, stuck.advice)
		}
	}
}

// link returns once enough hosts have the new pin's checkpoint, and the epochs since an old one are settled.
func (b *Bridge) link(ctx context.Context, old history.Anchor) error {
	if err := b.spreadCheckpoint(ctx); err != nil {
		return err
	}
	l := newLane(b, backfill, backfillShare)
	if err := l.dispatch(ctx, func(yield func(loaded) bool) {
		for epoch := old.Size() / history.EpochSize; item.EpochEnd(epoch) < b.log.Size(); epoch++ {
			var next loaded
			if next.items, next.err = b.readIndex(ctx, b.sources[0], item.EpochEnd(epoch), item.EpochKey(epoch)); next.err != nil {
				next.err = fmt.Errorf("reading the header hashes of epoch %d: %w", epoch, next.err)
			}
			if !yield(next) {
				return
			}
		}
	}); err != nil {
		return err
	}
	return l.drain(ctx)
}

// spreadCheckpoint announces the bridge's checkpoint until peers on [item.Quorum] hosts prove that they have reached the pin. They pass it on.
func (b *Bridge) spreadCheckpoint(ctx context.Context) error {
	var (
		mu    sync.Mutex
		hosts hostSet
	)
	for began := time.Now(); len(hosts) < item.Quorum; {
		if time.Since(began) > checkpointWait {
			return fmt.Errorf("%w: %d peers are known, and %d hosts have its checkpoint, where %d must", ErrFewHosts, b.table.Len(), len(hosts), item.Quorum)
		}
		var calls sync.WaitGroup
		for _, c := range b.witnesses() {
			calls.Go(func() {
				if logsync.Announce(ctx, b.endpoint, c, b.log.Size()) != nil || beat.Sleep(ctx, transport.RetryTime) != nil {
					return
				}
				if _, err := logsync.Newest(ctx, b.endpoint, c, b.cfg.Root.Anchor()); err == nil {
					mu.Lock()
					defer mu.Unlock()
					hosts = hosts.with(b.table.Host(c))
				}
			})
		}
		calls.Wait()
		if err := beat.Sleep(ctx, minBackoff); err != nil {
			return err
		}
	}
	return nil
}
