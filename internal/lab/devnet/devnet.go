// Package devnet runs a whole network on one machine: an archive node or a follower, its
// attesters, a bridge, peers and a gateway, each a process of its own on loopback.
package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/lab/proc"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Config says what network to run.
type Config struct {
	// Program is the path of the tracewell program.
	Program string
	// Dir holds everything. A devnet that ran there before is carried on.
	Dir           string
	Peers         int
	Blocks        uint64
	Seed          uint64
	BlockInterval time.Duration
	Capacity      disk.Bytes // of each peer
	Dishonest     workload.Shares
	// Ethereum is nil for a Larchain. With it, Blocks must be final on its node, and BlockInterval means nothing.
	Ethereum *Ethereum
	// Progress is told how the start is going.
	Progress io.Writer
}

// ManifestFile is the name under which a [Manifest] appears in the devnet's folder.
const ManifestFile = "devnet.json"

// A Manifest tells other programs how to use, and disturb, a devnet.
type Manifest struct {
	Root         string `json:"root"`
	RPC          string `json:"rpc"`
	ArchiveRPC   string `json:"archive_rpc"`
	ArchivePID   int    `json:"archive_pid"`
	BridgePID    int    `json:"bridge_pid"`
	GatewayPID   int    `json:"gateway_pid"`
	AttesterPIDs []int  `json:"attester_pids"`
	SampleTx     string `json:"sample_tx"`
	Peers        []Peer `json:"peers"`
}

// A Peer is one peer of a [Manifest].
type Peer struct {
	ID        transport.ID       `json:"id"`
	Addr      netip.AddrPort     `json:"addr"`
	PID       int                `json:"pid"`
	Dir       string             `json:"dir"`
	HTTP      string             `json:"http"`
	Behaviour workload.Behaviour `json:"behaviour"`
	// Command starts the peer again, from any working directory.
	Command []string `json:"command"`
}

// A Net is a running devnet. It restarts no process that ends.
type Net struct {
	Manifest
	config   Config
	folder   *disk.Dir
	ports    webPorts
	claim    net.Listener // of its keys, or nil
	children []*child
	source   string // the URL that the bridge reads
}

// Start returns when blocks 1 to config.Blocks are stored, with their index if the peers have room, and the manifest is
// written. If it fails, it leaves no process running.
func Start(ctx context.Context, config Config) (*Net, error) {
	var err error
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	n := &Net{config: config, ports: webPorts{}}
	if n.folder, err = disk.Occupy(config.Dir, occupant.Devnet); errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%w: stop the devnet that runs there, or choose another --dir", err)
	} else if err != nil {
		return nil, err
	}
	if err := n.start(ctx); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Net) start(ctx context.Context) error {
	layout, err := loadLayout(n.folder, n.config)
	if err != nil {
		return err
	}
	if err := writeJSON(n.folder, layoutFile, layout); err != nil {
		return err
	}
	layout.Peers = layout.Peers[:n.config.Peers]
	// A manifest that exists must describe this run.
	if err := disk.IgnoreMissing(n.folder.Remove(ManifestFile)); err != nil {
		return err
	}
	n.Root = n.path("root.json")
	if err := n.startChain(ctx, layout); err != nil {
		return err
	}
	if err := n.storeBlocks(ctx); err != nil {
		return err
	}
	if err := n.startGateway(ctx); err != nil {
		return err
	}
	if n.config.Ethereum != nil {
		n.SampleTx, err = sampleEthereum(ctx, n.ArchiveRPC, n.config.Blocks)
	} else if n.SampleTx, err = sampleTransaction(ctx, n.ArchiveRPC, n.config.Blocks); err == nil {
		err = n.growChain(ctx)
	}
	if err != nil {
		return err
	}
	return writeJSON(n.folder, ManifestFile, n.Manifest)
}

func (n *Net) path(elem ...string) string {
	return filepath.Join(append([]string{n.config.Dir}, elem...)...)
}

func writeJSON(fsys disk.FS, name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return disk.Replace(fsys, name, append(text, '\n'))
}

// Close ends every process. Nothing that a peer confirmed depends on a clean
// stop, so one that is slow to end is killed.
func (n *Net) Close() {
	processes := make([]*proc.Process, len(n.children))
	for i, c := range n.children {
		processes[i] = c.Process
	}
	proc.Stop(3*time.Second, processes...)
	n.folder.Close()
	if n.claim != nil {
		n.claim.Close()
	}
}
