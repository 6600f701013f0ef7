package serve_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/history/historytest"
	"github.com/larchain/tracewell/internal/host"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/serve"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// recordVariable names a file. If it is set, the test program is a holder of that record.
const recordVariable = "CROWD_RECORD"

func TestMain(m *testing.M) {
	if file := os.Getenv(recordVariable); file == "" {
		m.Run()
	} else if err := hold(file); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// hold prints its address, and serves the file as every block until its input ends.
func hold(file string) error {
	host.BeFrugal()
	builder := historytest.NewBuilder()
	builder.Append([32]byte{1})
	root := builder.Root(8)
	conn, err := transport.Listen("127.0.0.1:0")
	if err != nil {
		return err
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
		Get: func(key item.Key) (*item.Record, error) {
			data, err := os.ReadFile(file)
			time.Sleep(2 * time.Millisecond) // a disk's delay
			rec := &item.Record{Key: key, Parts: make([]item.PackedPart, 1)}
			for part := range slices.Chunk(data, len(data)/50) {
				rec.Parts = append(rec.Parts, item.PackedPart{Data: part})
			}
			return rec, err
		},
	}))
	fmt.Println(conn.LocalAddr())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// BenchmarkCrowd reports the peak memory of a holder's process while 400 clients
// on slow lines each ask it twice a second, for one block or for many.
func BenchmarkCrowd(b *testing.B) {
	for _, kb := range []int{400, 1500, 4000} {
		for _, blocks := range []int{1, 400} {
			b.Run(fmt.Sprintf("%dKB/blocks=%d", kb, blocks), func(b *testing.B) {
				var peak int64
				for b.Loop() {
					peak = max(peak, peakUnderCrowd(b, kb*1000, blocks))
				}
				b.ReportMetric(float64(peak)/1e6, "peak-MB")
			})
		}
	}
}

func peakUnderCrowd(b *testing.B, size, blocks int) int64 {
	file := filepath.Join(b.TempDir(), "record")
	holder := exec.CommandContext(b.Context(), os.Args[0])
	holder.Env, holder.Stderr = append(os.Environ(), recordVariable+"="+file), os.Stderr
	in, _ := holder.StdinPipe()
	out, _ := holder.StdoutPipe()
	if err := os.WriteFile(file, make([]byte, size), 0o600); err != nil {
		b.Fatal(err)
	}
	if err := holder.Start(); err != nil {
		b.Fatal(err)
	}
	line, _, _ := bufio.NewReader(out).ReadLine()
	to := transport.Contact{Addr: netip.MustParseAddrPort(string(line))}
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
	clients.Wait()
	peak := residentPeak(b, holder.Process.Pid)
	in.Close()
	if err := holder.Wait(); err != nil || served.Load() == 0 {
		b.Fatalf("the holder served %d reads, and ended with %v", served.Load(), err)
	}
	return peak
}

func residentPeak(b *testing.B, pid int) (bytes int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	if _, scanErr := fmt.Sscan(rest, &bytes); err != nil || scanErr != nil {
		b.Fatal(err, scanErr)
	}
	return bytes << 10
}
