package serve_test

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/host/hosttest"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/serve"
)

func TestMain(m *testing.M) { hosttest.Main(m, hold) }

// hold serves the file as every block.
func hold(file string) (addr string, err error) {
	builder := historytest.NewBuilder()
	builder.Append([32]byte{1})
	root := builder.Root(8)
	conn, err := transport.Listen("127.0.0.1:0")
	if err != nil {
		return "", err
	}
	var server atomic.Pointer[serve.Server]
	e := transport.New(conn, transport.Config{
		UploadLimit: 100_000_000 / 8,
		Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			return server.Load().Serve(ctx, req)
		}),
	})
	server.Store(serve.New(serve.Config{
		Root: root, Log: historytest.NewLog(root, builder), Table: routing.NewTable(e.ID(), root.Hosts), Load: e.Load,
		View: serve.ViewOf(func(key item.Key) (*item.Record, error) {
			data, err := os.ReadFile(file)
			time.Sleep(2 * time.Millisecond) // a disk's delay
			rec := &item.Record{Key: key, Parts: make([]item.PackedPart, 1)}
			for part := range slices.Chunk(data, len(data)/50) {
				rec.Parts = append(rec.Parts, item.PackedPart{Data: part})
			}
			return rec, err
		}),
	}))
	return conn.LocalAddr().String(), nil
}

// BenchmarkCrowd reports the peak memory of a holder's process while 400 clients
// on slow lines each ask it twice a second, for one block or for many.
func BenchmarkCrowd(b *testing.B) {
	for _, kb := range []int{400, 1500, 4000} {
		for _, blocks := range []int{1, 400} {
			b.Run(fmt.Sprintf("%dKB/blocks=%d", kb, blocks), func(b *testing.B) {
				var peak int64
				for b.Loop() {
					peak = max(peak, hosttest.Peak(b, kb*1000, func(holder netip.AddrPort) { press(b, holder, blocks) }))
				}
				b.ReportMetric(float64(peak)/1e6, "peak-MB")
			})
		}
	}
}

func press(b *testing.B, holder netip.AddrPort, blocks int) {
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
			read := wire.Read{Key: item.BundleKey(uint64(i % blocks)), From: 1, To: item.MaxParts}
			for range 8 {
				ctx, cancel := context.WithTimeout(b.Context(), 500*time.Millisecond)
				stream := e.Open(ctx, to, transport.Ask{Body: read.Encode()})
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
}
