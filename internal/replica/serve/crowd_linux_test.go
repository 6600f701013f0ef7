package serve_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/host/hosttest"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/serve"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestMain(m *testing.M) { hosttest.Main(m, hold) }

// blocksHeld are read by the crowd. Of each three, one is usual, one loads 500 contracts, and one has a single part of 12 MB.
const blocksHeld = 6

// anyParts takes any bundle of so many parts.
type anyParts int

func (n anyParts) Open(item.Key, history.Proven, item.Part) (item.Check, error) { return n, nil }
func (n anyParts) Parts() int                                                   { return int(n) }
func (anyParts) Feed(item.Part) error                                           { return nil }

// load stores the blocks, each with a short first part.
func load(s *store.Store, log *history.Log) error {
	noise := func(size int) []byte {
		b := make([]byte, size)
		rand.Read(b)
		return b
	}
	for block := range uint64(blocksHeld) {
		part := item.Part{Data: noise([]int{250_000, 100_000, 12 << 20}[block%3])}
		for block%3 == 1 && len(part.Blobs) < 500 {
			part.Blobs = append(part.Blobs, item.NewBlob(noise(24_000)))
		}
		header, err := log.Header(block)
		if err != nil {
			return err
		}
		v, err := item.Verify(anyParts(2), item.BundleKey(block), header, []item.Part{{Data: noise(500)}, part})
		if err == nil {
			err = s.Put([]item.Verified{v})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hold serves the blocks from a store beside the file.
func hold(file string) (addr string, err error) {
	builder := historytest.NewBuilder()
	for block := range byte(blocksHeld) {
		builder.Append([32]byte{block})
	}
	root := builder.Root(8)
	log := historytest.NewLog(root, builder)
	dir, err := disk.Open(file + ".store")
	if err != nil {
		return "", err
	}
	quota, err := disk.NewQuota(dir, 1<<30)
	if err != nil {
		return "", err
	}
	s, err := store.Open(quota, store.Config{Sharding: item.Sharding(root.ShardBits), Network: root.Network()})
	if err != nil {
		return "", err
	}
	conn, err := transport.Listen("127.0.0.1:0")
	if err = errors.Join(err, load(s, log)); err != nil {
		return "", err
	}
	reads := serve.New(serve.Config{
		Root: root, Log: log, View: s.View, Outline: s.Outline, Table: routing.NewTable(0, root.Hosts), Self: func() hint.Hint { return hint.Hint{} },
	})
	transport.New(conn, transport.Config{UploadLimit: 400_000_000 / 8, Handler: reads})
	runtime.GC() // the store's pools are emptied by the second collection
	debug.FreeOSMemory()
	return conn.LocalAddr().String(), os.WriteFile("/proc/self/clear_refs", []byte("5"), 0) // the peak so far was the writer's
}

// BenchmarkCrowd reports the peak memory of a holder's process while 400 clients
// on slow lines each ask it twice a second, for usual blocks and for the largest.
func BenchmarkCrowd(b *testing.B) {
	for name, blocks := range map[string][]uint64{"usual": {0, 3}, "contracts": {1, 4}, "one part": {2, 5}, "all": {0, 1, 2, 3, 4, 5}} {
		b.Run(name, func(b *testing.B) {
			var peak int64
			for b.Loop() {
				peak = max(peak, hosttest.Peak(b, 0, func(holder netip.AddrPort) { press(b, holder, blocks) }))
			}
			b.ReportMetric(float64(peak)/1e6, "peak-MB")
		})
	}
}

func press(b *testing.B, holder netip.AddrPort, blocks []uint64) {
	to := transport.Contact{Addr: holder}
	var clients sync.WaitGroup
	var served atomic.Int64
	for i := range 400 {
		conn, err := transport.Listen(fmt.Sprintf("127.3.%d.%d:0", i/200, 1+i%200))
		if err != nil {
			b.Fatal(err)
		}
		clients.Go(func() {
			e := transport.New(conn, transport.Config{DownloadLimit: 2_000_000 / 8})
			defer e.Close()
			read := wire.Read{Key: item.BundleKey(blocks[i%len(blocks)]), From: 1, To: item.MaxParts}
			for range 8 {
				ctx, cancel := context.WithTimeout(b.Context(), 500*time.Millisecond)
				stream := e.Open(ctx, to, transport.Ask{Body: read.Encode(), Class: transport.Client})
				if n, _ := io.Copy(io.Discard, stream); n >= 1000 {
					served.Add(1)
				}
				<-ctx.Done()
				cancel()
			}
		})
	}
	if clients.Wait(); served.Load() == 0 {
		b.Fatal("the holder served no read")
	}
	b.ReportMetric(float64(served.Load()), "reads-begun")
}
