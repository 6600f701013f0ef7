package admit

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/host/hosttest"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestMain(m *testing.M) { hosttest.Main(m, hold) }

// A sleepyFile is a store with one file as every item. No read ends before awake.
type sleepyFile struct {
	Store
	file  string
	stub  history.Stub
	awake time.Time
}

func (s sleepyFile) View(key item.Key, _ store.Want, use func(*item.Record, []int)) error {
	data, err := os.ReadFile(s.file)
	time.Sleep(time.Until(s.awake))
	use(&item.Record{Key: key, Stub: s.stub, Parts: []item.PackedPart{{Data: data}}}, []int{len(data)})
	return err
}

func hold(file string) (addr string, err error) {
	conn, err := transport.Listen("127.0.0.1:0")
	if err != nil {
		return "", err
	}
	builder := historytest.NewBuilder([32]byte{1})
	root := builder.Root(8)
	log := historytest.NewLog(root, builder)
	sleepy := sleepyFile{file: file, stub: must(log.Header(0)).Stub(), awake: time.Now().Add(2 * time.Second)}
	transport.New(conn, transport.Config{Handler: New(Config{Root: root, Log: log, Store: sleepy})})
	return conn.LocalAddr().String(), nil
}

// BenchmarkPullsFromAStalledDisk reports the peak memory of a holder's process
// when 200 peers pull two items each, and its disk stalls for 2 s.
func BenchmarkPullsFromAStalledDisk(b *testing.B) {
	for _, kb := range []int{200, 1000} {
		b.Run(fmt.Sprintf("%dKB", kb), func(b *testing.B) {
			var peak int64
			for b.Loop() {
				peak = max(peak, hosttest.Peak(b, kb*1000, func(holder netip.AddrPort) { pullAll(b, holder, kb*1000) }))
			}
			b.ReportMetric(float64(peak)/1e6, "peak-MB")
		})
	}
}

func pullAll(b *testing.B, holder netip.AddrPort, size int) {
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	ask := transport.Ask{Body: encodePull([]entry{{key: item.BundleKey(0)}, {key: item.BundleKey(1)}})}
	var peers sync.WaitGroup
	for i := range 200 {
		e := transport.New(must(transport.Listen(fmt.Sprintf("127.3.2.%d:0", 1+i))), transport.Config{})
		peers.Go(func() {
			defer e.Close()
			var reply transport.Reply
			err := whileBusy(ctx, time.Minute, func() (err error) {
				reply, err = e.Do(ctx, transport.Contact{Addr: holder}, ask)
				return err
			})
			if err != nil || len(reply.Body) < size {
				b.Errorf("a pull got %d bytes: %v", len(reply.Body), err)
			}
		})
	}
	peers.Wait()
}
