package disks

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
)

const archive = drive.Node("http://127.0.0.1:8546")

// A network is an archive, a bridge and five peers. Its files are in the working directory.
type network struct {
	drive.Setup
	random *rand.Rand
	peers  []*peer
	bridge *machine.Process
}

type peer struct {
	addr, http string
	capacity   int64
	disk       machine.Disk
	process    *machine.Process
}

func (p *peer) data() string { return filepath.Join(p.disk.Dir, "data") }

// awaitStatus waits until one of the peer's pages gives an HTTP status.
func (p *peer) awaitStatus(ctx context.Context, path string, want int) error {
	return drive.Await(ctx, timeout, func() error {
		status, body, err := drive.HTTP(ctx, http.MethodGet, "http://"+p.http+path, "")
		if err == nil && status != want {
			err = fmt.Errorf("%s of %s gives %d: %.200s", path, p.addr, status, body)
		}
		return err
	})
}

// start runs a command line, with its output in the named log.
func (n *network) start(log, format string, args ...any) (*machine.Process, error) {
	return n.Program.Start(filepath.Join(n.Out, log+".log"), strings.Fields(fmt.Sprintf(format, args...))...)
}

// create makes the disks, and starts the archive.
func (n *network) create(ctx context.Context) error {
	var bootstrap []string
	for i := 1; i <= 5; i++ {
		disk, err := machine.NewDisk(fmt.Sprint("disk-", i))
		if err != nil {
			return err
		}
		p := &peer{addr: fmt.Sprintf("127.78.48.%d:%d", i, machine.PeerPort), http: fmt.Sprint("127.0.0.1:", 9000+i), capacity: plan.Roomy, disk: disk}
		n.peers, bootstrap = append(n.peers, p), append(bootstrap, p.addr)
	}
	if _, err := n.start("archive", "larchain node --seed %d --blocks %d --block-interval 0 --root-out root.json --shard-bits 6"+
		" --hosts address --anchor-bits 8 --bootstrap %s", n.Seed, blocks, strings.Join(bootstrap, ",")); err != nil {
		return err
	}
	return drive.Await(ctx, timeout, func() error {
		_, err := archive.Block(ctx, 1)
		return err
	})
}

func (n *network) remove() (err error) {
	for _, p := range n.peers {
		err = errors.Join(err, p.disk.Remove())
	}
	return err
}

func (n *network) startPeer(p *peer) (err error) {
	p.process, err = n.start("peer-"+p.disk.Dir, "peer --root root.json --data %s --capacity %d --listen %s --http %s", p.data(), p.capacity, p.addr, p.http)
	return err
}

// startPeers returns when all of them give 200 for a page.
func (n *network) startPeers(ctx context.Context, page string) error {
	for _, p := range n.peers {
		if err := n.startPeer(p); err != nil {
			return err
		}
	}
	for _, p := range n.peers {
		if err := p.awaitStatus(ctx, page, http.StatusOK); err != nil {
			return err
		}
	}
	return nil
}

func (n *network) startBridge() (err error) {
	n.bridge, err = n.start("bridge", "bridge --root root.json --data bridge --from 2 --listen 127.0.0.1:%d --source %s", machine.BridgePort, archive)
	return err
}

// stored is how many blocks the bridge counts as stored.
func (n *network) stored() (int, error) {
	progress, err := folder.ReadProgress("bridge")
	return len(progress.Stored), err
}
