// Package monitor tells a volunteer how their peer is doing: in the log when
// its state changes, and over HTTP as metrics, health checks and a dashboard.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A State sums a peer up in one word.
type State string

// The states.
const (
	Joining     State = "joining"
	Serving     State = "serving"
	Unreachable State = "unreachable"
	Duplicate   State = "duplicate"
	DiskFailing State = "disk_failing"
	Retiring    State = "retiring"
)

var states = []State{Joining, Serving, Unreachable, Duplicate, DiskFailing, Retiring}

const (
	sampleEvery = 5 * time.Second
	maxSamples  = int(10 * time.Minute / sampleEvery)
	// remindEvery is how often a lasting problem is logged again.
	remindEvery = time.Hour
)

// A Monitor watches one peer. It is safe for concurrent use.
type Monitor struct {
	// Version is the program's. Set it before any other use.
	Version string

	stats  func() peer.Stats
	logger *slog.Logger

	mu      sync.Mutex
	traffic []Sample
}

// New returns a monitor of the peer that has these stats.
func New(stats func() peer.Stats, logger *slog.Logger) *Monitor {
	return &Monitor{stats: stats, logger: logger}
}

// Status returns the peer's status now.
func (m *Monitor) Status() Status {
	stats := m.stats()
	status := describe(stats)
	status.Version = m.Version
	m.mu.Lock()
	defer m.mu.Unlock()
	status.State, status.Advice = m.judge(stats)
	if status.State == DiskFailing && stats.Repair.Obstacle != 0 { // The command to retire cannot say so, if the folder takes no writes.
		status.Advice += fmt.Sprintf(" It is waiting to retire: %v.", stats.Repair.Obstacle)
	}
	status.Advice = withFolderTroubles(status.Advice, stats.Store)
	status.Traffic = append([]Sample{}, m.traffic...)
	return status
}

func (m *Monitor) judge(s peer.Stats) (State, string) {
	switch {
	case s.Store.WriteError != "":
		return DiskFailing, fmt.Sprintf("the data folder is failing (%s). The peer serves what it can still read, and takes nothing new until that ends.", s.Store.WriteError)
	case s.Store.ReadError != "":
		return DiskFailing, fmt.Sprintf("some files cannot be read (%s). Check the disk, and that this user owns the data folder's files.", s.Store.ReadError)
	case errors.Is(s.LogFault, history.ErrForeign):
		return DiskFailing, fmt.Sprintf("%v. The peer serves and takes nothing. Start it with that chain's root file, or with another --data.", history.ErrForeign)
	case s.LogFault != nil:
		return DiskFailing, fmt.Sprintf("the chain's history cannot be saved (%v), so the peer takes nothing new. Make room on the disk, or raise --capacity.", s.LogFault)
	case s.Repair.Obstacle != 0:
		return Retiring, fmt.Sprintf("the peer is waiting to retire, and keeps its data: %v.", s.Repair.Obstacle)
	case s.Repair.Retiring && s.Neighbours > 0:
		return Retiring, "the peer is handing its data over, and stops when that is done."
	case s.Reach == wire.Unreachable && s.Advertised.IsValid():
		return Unreachable, fmt.Sprintf("others cannot reach this peer at %v, the address in --advertise, so it serves nobody and is given no data. "+
			"Check that address, and that UDP sent there arrives at this machine's --listen port.", s.Advertised)
	case s.Reach == wire.Unreachable:
		return Unreachable, fmt.Sprintf("others cannot reach this peer at %v, so it serves nobody and is given no data. Open UDP port %d in the "+
			"firewall and forward it on the router. If the outside address is another, pass --advertise.", s.Outside.Addr(), s.Contact.Addr.Port())
	case s.Twin.IsValid():
		return Duplicate, fmt.Sprintf("the peer at %v has the same identity, as when a data folder is copied, and the network counts only one of the two. "+
			"Stop one, remove the file identity from its folder, and start it again. It keeps its data.", s.Twin)
	case time.Now().Before(s.CheckAt):
		return Joining, "others could not reach this peer when it last ran. It checks again when the router has forgotten that run, in about two minutes."
	case s.Reach == wire.Unchecked && s.Outside.IsValid():
		return Joining, "the peer has found others, and is checking whether strangers can reach it."
	case (s.Neighbours == 0 || s.Reach == wire.Unchecked) && time.Since(s.Started) < sampleEvery:
		return Joining, "the peer has just started, and is calling others."
	case s.Neighbours == 0 && s.Reach == wire.Reachable && s.Outside.Addr().Is6():
		return Joining, aloneInIPv6
	case s.Neighbours == 0 || s.Reach == wire.Unchecked:
		return Joining, alone
	case s.LogSize == 0:
		return Joining, "the peer has found others, and is waiting for one that has the chain's history."
	case 0 < s.ReadableBelow && s.ReadableBelow < s.LogSize:
		return Serving, "the chain has a fork that the root file lacks, so the peer takes no blocks after it. Restart it with the network's new root file, and upgrade the program if it refuses that."
	case s.Unprovable > 0:
		return Serving, "the peer cannot prove some of its blocks, since a history file is missing or damaged. If no other peer has those hashes, the network's operator should run a bridge."
	case s.Repair.Lost.Blocks > 0:
		return Serving, "the network has no copy of some blocks. Its operator should run a bridge over them."
	case s.Repair.Lost.IndexItems > 0:
		return Serving, "the network has no copy of some pages or tiles of the index. Its operator should run a bridge."
	case s.Repair.Lost.Epochs > 0:
		return Serving, "the network has no copy of some epochs' header hashes. Its operator should run a bridge."
	case s.Repair.Scarce > 0:
		return Serving, fmt.Sprintf("some of this peer's shards are on fewer than %d hosts. Keep it running while others copy them.", item.Quorum)
	case s.Repair.OwesLocators:
		return Serving, "the network has lost locators. Keep this peer running while it rebuilds them from the blocks."
	case s.Unanchored:
		return Serving, givenNothing + fmt.Sprintf(" until it has a key that fits its address, %v. It takes one by itself, and waits longer after each change in a day.", s.Outside.Addr())
	case s.Rival.IsValid():
		return Serving, givenNothing + fmt.Sprintf(", since the peer at %v counts for the same host. It serves what it has. Run fewer peers there, each with more capacity.", s.Rival)
	default:
		return Serving, ""
	}
}

// withFolderTroubles adds to advice what is wrong in the folder, and does not decide the peer's state.
func withFolderTroubles(advice string, s store.Stats) string {
	add := func(trouble bool, text string) {
		if trouble && advice == "" {
			advice = text
		} else if trouble {
			advice += " Also, " + text
		}
	}
	add(s.Over > 0, "the folder holds more than --capacity. The peer takes nothing new, and drops shards as others prove that they hold them. "+
		"To keep them, restart with a larger --capacity, or move out any files that are not the peer's and restart.")
	add(s.Unread > 0, "the disk does not give some of the peer's data. Its shards are neither dropped nor handed over until it can be read, or others have it.")
	add(s.SetAside > 0, "some blocks are set aside, since a contract that they use is damaged or unread. They are kept until it is back, or others have them.")
	add(s.Awaited != "", "the file "+s.Awaited+" is missing, or has lost blocks. If you have a good copy, put it back: see storage.md. "+
		"Until then, what it held is neither dropped nor handed over, unless others have it.")
	add(s.Unaccounted != "", "the peer cannot tell what it has held, since this is missing, unreadable or another peer's: "+s.Unaccounted+". It does not retire until that is mended and the peer is restarted: see storage.md. "+
		"If it cannot be, or the folder had no data before, tracewell retire --abandon hands over all that is there.")
	return advice
}

// givenNothing begins the advice to a peer that does not count. The dashboard looks for these words.
const givenNothing = "this peer is given no data"

// The dashboard looks for the first four words of alone.
const alone = "no other peer answers. Check the network, and that the root file's bootstrap addresses are current, or pass --bootstrap. The peer keeps trying."

const aloneInIPv6 = "this peer is reachable over IPv6, but has no neighbour there. If the network's peers use IPv4, it needs IPv4 too. Otherwise, " + alone

// Run samples the peer, and logs each change of its state, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	var (
		said   Status
		saidAt time.Time
		// A fault that comes and goes must not fill the log.
		lines = rate.NewLimiter(rate.Every(remindEvery/6), 12)
	)
	for last, lastAt := m.stats().Transport, time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		stats, seconds := m.stats(), time.Since(lastAt).Seconds()
		m.sample(Sample{
			Sent:     uint64(float64(stats.Transport.Sent-last.Sent) / seconds),
			Received: uint64(float64(stats.Transport.Received-last.Received) / seconds),
		})
		last, lastAt = stats.Transport, time.Now()
		now := m.Status()
		changed := now.State != said.State || now.Advice != said.Advice && (now.State == Joining || now.State == Retiring)
		changed = changed || now.folderTroubles() != said.folderTroubles()
		if (changed || (now.State != Serving || now.folderTroubled()) && time.Since(saidAt) >= remindEvery) && lines.Allow() {
			m.log(now)
			said, saidAt = now, time.Now()
		}
	}
}

func (s Status) folderTroubles() [5]bool {
	return [...]bool{s.Over > 0, s.Unread > 0, s.SetAside > 0, s.awaited != "", s.Unprovable > 0}
}

func (s Status) folderTroubled() bool { return s.folderTroubles() != [5]bool{} }

func (m *Monitor) sample(speed Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.traffic = append(slices.Delete(m.traffic, 0, len(m.traffic)/maxSamples), speed)
}

func (m *Monitor) log(s Status) {
	switch {
	case s.folderTroubled():
		m.logger.Warn(s.Advice, "state", s.State, "over_capacity_bytes", s.Over, "unread", s.Unread, "set_aside", s.SetAside)
	case s.State == Serving:
		m.logger.Info("serving: others can reach this peer", "at", s.Addr, "peers", s.Peers, "newest_block", s.NewestBlock)
	case s.State == Retiring, s.State == Joining && !strings.HasSuffix(s.Advice, alone):
		m.logger.Info(s.Advice)
	default:
		m.logger.Warn(s.Advice)
	}
}
