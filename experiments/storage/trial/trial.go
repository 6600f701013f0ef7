// Package trial puts a storage engine through a peer's work. Each engine is a
// program of its own, so that the memory measured is its own.
//
//	go run ./files load DIR BLOCKS    fill DIR, 60 locators to a bundle
//	go run ./files read DIR BLOCKS    open it and read at random
//	go run ./files damage DIR BLOCKS  change one byte at a time, and count what is lost
//	go run ./files drop DIR BLOCKS    drop one shard
package trial

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Sharding gives the peer 128 shards.
const Sharding = item.Sharding(7)

const (
	locators    = 60
	bundleSize  = 160_000
	locatorSize = 220
)

// An Engine stores items. Put is durable on return.
type Engine interface {
	Put([]item.Verified) error
	Get(item.Key) error
	Drop(item.Shard) error
	Close() error
}

// Main runs the step that the arguments name.
func Main(open func(dir string) (Engine, error)) {
	if len(os.Args) != 4 {
		log.Fatal("usage: load|read|damage|drop DIR BLOCKS")
	}
	step, dir, blocks := os.Args[1], os.Args[2], uint64(must(strconv.Atoi(os.Args[3])))
	if step == "damage" {
		damage(dir)
		return
	}
	began := time.Now()
	e := must(open(dir))
	opened := time.Since(began)
	switch step {
	case "load":
		load(e, blocks)
	case "read":
		fmt.Printf("open %v, ", opened.Round(time.Millisecond))
		read(e, blocks)
	case "drop":
		before := size(dir)
		check(e.Drop(5))
		defer func() { fmt.Printf("freed %.1f MB\n", float64(before-size(dir))/1e6) }()
	case "count":
		fmt.Print(lost(e, blocks), " lost, ")
	}
	check(e.Close())
	fmt.Printf("%s took %v, peak resident %s kB, wrote %s bytes, folder %d bytes\n", step, time.Since(began).Round(time.Millisecond),
		procValue("status", "VmHWM"), procValue("io", "wchar"), size(dir))
}

func key(block uint64, i int) item.Key {
	if i == locators {
		return item.BundleKey(block)
	}
	return item.LocatorKey(sha256.Sum256(binary.BigEndian.AppendUint64([]byte{byte(i)}, block)))
}

type anything struct{}

func (anything) Open(item.Key, history.Proven, item.Part) (item.Check, error) { return anything{}, nil }
func (anything) Parts() int                                                   { return 1 }
func (anything) Feed(item.Part) error                                         { return nil }

// load puts four blocks in a batch, which then touches most shards.
func load(e Engine, blocks uint64) {
	builder := historytest.NewBuilder(make([][32]byte, blocks+history.EpochSize)...)
	noise := rand.NewChaCha8([32]byte{})
	var batch []item.Verified
	for block := range blocks {
		header := historytest.Header(builder, block)
		for i := range locators + 1 {
			data := make([]byte, map[bool]int{true: bundleSize, false: locatorSize}[i == locators])
			must(noise.Read(data))
			batch = append(batch, must(item.Verify(anything{}, key(block, i), header, []item.Part{{Data: data}})))
		}
		if block%4 == 3 || block == blocks-1 {
			check(e.Put(batch))
			batch = nil
		}
	}
}

func read(e Engine, blocks uint64) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, kind := range []item.Kind{item.Locator, item.Bundle} {
		times := make([]time.Duration, 10_000)
		for n := range times {
			k := key(rng.Uint64N(blocks), map[item.Kind]int{item.Locator: rng.IntN(locators), item.Bundle: locators}[kind])
			began := time.Now()
			check(e.Get(k))
			times[n] = time.Since(began)
		}
		slices.Sort(times)
		fmt.Printf("median read of kind %d %v, ", kind, times[len(times)/2].Round(time.Microsecond))
	}
}

func lost(e Engine, blocks uint64) (n int) {
	for block := range blocks {
		for i := range locators + 1 {
			if e.Get(key(block, i)) != nil {
				n++
			}
		}
	}
	return n
}

// damage changes one byte of a copy of dir, in each sort of file in turn: at
// random, and near the end, where a file often describes itself.
func damage(dir string) {
	largest := map[string]os.FileInfo{}
	for _, entry := range must(os.ReadDir(dir)) {
		sort, info := regexp.MustCompile(`[0-9a-f]{6,}`).ReplaceAllString(entry.Name(), "N"), must(entry.Info())
		if info.Size() > 100 && (largest[sort] == nil || info.Size() > largest[sort].Size()) {
			largest[sort] = info
		}
	}
	rng := rand.New(rand.NewPCG(2, 2))
	for sort, info := range largest {
		for _, off := range []int64{rng.Int64N(info.Size()), rng.Int64N(info.Size()), info.Size() - 20} {
			copied := dir + ".damaged"
			check(os.CopyFS(copied, os.DirFS(dir)))
			path := filepath.Join(copied, info.Name())
			data := must(os.ReadFile(path))
			data[off] ^= 0x55
			check(os.WriteFile(path, data, 0o600))
			out, err := exec.Command(os.Args[0], "count", copied, os.Args[3]).CombinedOutput()
			outcome := regexp.MustCompile(`\d+ lost`).Find(out)
			if outcome == nil {
				outcome = fmt.Appendf(nil, "%v: %.120q", err, out)
			}
			fmt.Printf("%s, byte %d of %d: %s\n", sort, off, info.Size(), outcome)
			check(os.RemoveAll(copied))
		}
	}
}

func size(dir string) (total int64) {
	for _, entry := range must(os.ReadDir(dir)) {
		total += must(entry.Info()).Size()
	}
	return total
}

func procValue(file, name string) []byte {
	return regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/" + file)))[1]
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
