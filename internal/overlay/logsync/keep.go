package logsync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A holder that was away when an epoch closed needs that epoch's header hashes to prove its items through a later pin.
// Peers that joined since then never saw them. So before a pin is renewed, they are given to keepers.

const (
	// keptTogether is the number of epochs that have the same keepers: a megabyte of hashes.
	keptTogether = 64
	// maxKeeps bounds the requests to keep epochs that wait for their turn.
	maxKeeps = 4
	// keepersAsked is how many of the peers nearest to a [KeeperPoint] are given the hashes.
	keepersAsked = 2 * item.Copies
	// A keeper that shows no further epoch for keeperPatience is given up.
	keeperPatience = 15 * time.Second
)

// KeeperPoint returns the point whose nearest peers are given an epoch's header hashes.
func KeeperPoint(epoch uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte("tracewell/epochs"), epoch/keptTogether))
	return binary.BigEndian.Uint64(sum[:])
}

// A keep is a node's request to take some epochs from it.
type keep struct {
	from       transport.Contact
	first, end uint64
}

// keepEpochs follows one such request at a time, apart from the pulls, so that a slow sender holds up no checkpoint.
// It takes no epoch before its pin's, so nobody can make it store more than a peer that has run since then does.
func (s *Syncer) keepEpochs(ctx context.Context, c routing.Caller) {
	log := s.cfg.Log
	for beat.Sleep(ctx, announceGap) == nil {
		select {
		case <-ctx.Done():
		case k := <-s.keeps:
			err := Pull(ctx, c, k.from, log)
			for epoch := max(k.first, log.PinEpoch()); epoch < k.end && err == nil; epoch++ {
				if err = log.Fill(ctx, &remote{caller: c, peer: k.from}, epoch); err == nil {
					err = log.Sync()
				}
			}
		}
	}
}

// PublishPin gives the network all that links an old root file's pin to a newer one: the source's checkpoint, and each
// header hash in between. It returns nil once keepers on [item.Quorum] hosts have shown each epoch. It closes conn.
func PublishPin(ctx context.Context, conn transport.Conn, old, next *history.Root, source history.Feed) error {
	log, table := history.NewLog(next), routing.NewTable(0, next.Hosts)
	endpoint := transport.New(conn, transport.Config{Handler: New(Config{Log: log, Table: table, Source: source})})
	defer endpoint.Close()
	if err := log.Pull(ctx, source); err != nil {
		return fmt.Errorf("reading the new checkpoint: %w", err)
	}
	end, bootstrap := next.Anchor().Size(), slices.Concat(next.Bootstrap, old.Bootstrap)
	for first := old.Anchor().Size() - 1; first < end; {
		epoch := first / history.EpochSize
		until := min(end, (epoch/keptTogether+1)*keptTogether*history.EpochSize)
		keepers := routing.Lookup(ctx, routing.Native{Caller: endpoint, Network: next.Mark()}, table, bootstrap, KeeperPoint(epoch), keepersAsked)
		if err := giveAll(ctx, endpoint, table, keepers[:min(len(keepers), keepersAsked)], source, first, until); err != nil {
			return fmt.Errorf("publishing the hashes of blocks %d to %d, which link older blocks to the new pin: %w", first, until-1, err)
		}
		first = until
	}
	return nil
}

// ErrFewKeepers means that the peers kept [PublishPin] from its end.
var ErrFewKeepers = errors.New("too few peers keep them")

var errUnread = errors.New("the archive node did not give them")

func giveAll(ctx context.Context, c routing.Caller, table *routing.Table, keepers []transport.Contact, source history.Feed, first, end uint64) error {
	var (
		calls    sync.WaitGroup
		answered atomic.Int64
		mu       sync.Mutex
		hosts    = map[netip.Prefix]bool{}
		unread   error
	)
	for _, keeper := range keepers {
		calls.Go(func() {
			if err := HasCheckpoint(ctx, c, keeper); err != nil && !errors.Is(err, history.ErrBehind) {
				return
			}
			answered.Add(1)
			err := give(ctx, c, keeper, source, first, end)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				hosts[table.Host(keeper)] = true
			} else if errors.Is(err, errUnread) {
				unread = err
			}
		})
	}
	if calls.Wait(); len(hosts) < item.Quorum {
		return cmp.Or(ctx.Err(), unread, fmt.Errorf("%w: %d peers have answered, and %d hosts have taken them, where %d must", ErrFewKeepers, answered.Load(), len(hosts), item.Quorum))
	}
	return nil
}

// give asks a peer to keep the header hashes from block first up to end, until it has shown them all.
func give(ctx context.Context, c routing.Caller, keeper transport.Contact, source history.Feed, first, end uint64) error {
	for progress := time.Now(); first < end; {
		epoch := first / history.EpochSize
		count := int(min(end, (epoch+1)*history.EpochSize) - first)
		want, err := source.HeaderHashes(ctx, first, count)
		if err != nil {
			return fmt.Errorf("%w: %w", errUnread, err)
		}
		if got, _ := (&remote{caller: c, peer: keeper}).hashes(ctx, TypeHeaderHashes, first, count); slices.Equal(got, want) {
			first, progress = first+uint64(count), time.Now()
			continue
		} else if time.Since(progress) > keeperPatience {
			return history.ErrBehind
		}
		q := request{kind: TypeKeep, number: epoch, count: int((end-1)/history.EpochSize-epoch) + 1}
		_, _ = q.call(ctx, c, keeper, 0, 1) // only the hashes that it shows count
		if err := beat.Sleep(ctx, transport.RetryTime); err != nil {
			return err
		}
	}
	return nil
}
