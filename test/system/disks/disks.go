// Package disks tries what peers promise of their disks. Its network has just five peers, so each must sign for every item,
// and a bridge keeps them writing. After each loss of power, each peer must serve what it signed for with no other
// running, so that no repair can hide a loss.
package disks

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
)

const (
	blocks  = 2500 // more than all the steps store
	timeout = 3 * time.Minute
)

// Run records a recovery for each loss of power, and probes. An error means that the run broke off.
func Run(ctx context.Context, setup drive.Setup) (err error) {
	n := &network{Setup: setup, random: rand.New(rand.NewPCG(setup.Seed, 0))}
	defer func() { err = errors.Join(err, n.remove()) }()
	if err := errors.Join(os.Chdir(setup.Work), n.create(ctx)); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{
		n.firstBlock, n.fullDisk, n.cutInLap, n.resume, n.cutInLap, n.resume, n.cutInLap, n.resume, n.cutInLap, n.outOfRoom,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// firstBlock has a bridge of its own store block 1, which gives the new peers the chain's history.
func (n *network) firstBlock(ctx context.Context) error {
	if err := n.startPeers(ctx, "/status"); err != nil {
		return err
	}
	r := n.Program.Run(ctx, "bridge", "--root", "root.json", "--data", "first", "--listen", "127.0.0.1:0", "--to", "1", "--source", string(archive))
	if r.Code != 0 {
		return fmt.Errorf("the first bridge: %v", r)
	}
	return nil
}

// fullDisk leaves four peers that can write, and then five again.
func (n *network) fullDisk(ctx context.Context) error {
	full := n.peers[0]
	if err := errors.Join(full.disk.Fill(), n.startBridge()); err != nil {
		return err
	}
	n.Log.Probe("a peer whose disk is full says so", full.awaitStatus(ctx, "/health", http.StatusServiceUnavailable))
	n.Log.Probe("the other four sign for whole blocks", drive.Await(ctx, timeout, func() error {
		for _, p := range n.peers[1:] {
			if calls, err := n.signed(ctx, p); err != nil || len(calls) < 100 {
				return errors.Join(fmt.Errorf("%s has signed for too little", p.addr), err)
			}
		}
		return nil
	}))
	drive.Sleep(ctx, 3*time.Second)
	stored, err := n.stored()
	if stored > 0 {
		err = fmt.Errorf("it counts %d blocks", stored)
	}
	n.Log.Probe("with four hosts that can write, a bridge counts nothing as stored", err)
	if err := full.disk.Free(); err != nil {
		return err
	}
	n.Log.Probe("a peer carries on once its disk has room", drive.Await(ctx, timeout, func() error {
		if stored, err := n.stored(); stored == 0 {
			return errors.Join(errors.New("nothing is stored"), err)
		}
		return nil
	}))
	n.Log.Probe("it is then healthy again", full.awaitStatus(ctx, "/health", http.StatusOK))
	return nil
}

func (n *network) resume(ctx context.Context) error {
	return errors.Join(n.startPeers(ctx, "/ready"), n.startBridge())
}

// cutInLap cuts the power when most of the peers are overwriting their journals.
func (n *network) cutInLap(ctx context.Context) error {
	n.Log.Probe("peers under load reuse their journals", drive.Await(ctx, timeout, func() error {
		reusing := 0
		for _, p := range n.peers {
			if folder.InReusedLap(p.data()) {
				reusing++
			}
		}
		if reusing < len(n.peers)-1 {
			return fmt.Errorf("%d do", reusing)
		}
		return nil
	}))
	return n.blackout(ctx)
}

// outOfRoom offers more than the peers have room for. None may drop what it has, since no other can take it over.
// They start without their indexes, which they must build again within their capacity.
func (n *network) outOfRoom(ctx context.Context) error {
	for _, p := range n.peers {
		p.capacity = min(folder.ItemBytes(p.data())*5/4, plan.Roomy)
		indexes, _ := filepath.Glob(filepath.Join(p.data(), "*.index"))
		for _, index := range indexes {
			if err := os.Remove(index); err != nil {
				return err
			}
		}
	}
	if err := n.resume(ctx); err != nil {
		return err
	}
	var over error
	for items, grew := int64(0), time.Now(); time.Since(grew) < 15*time.Second && drive.Sleep(ctx, 20*time.Millisecond); {
		var now int64
		for _, p := range n.peers {
			now += folder.ItemBytes(p.data())
			// One pass may count both an old file and its replacement.
			if size := min(machine.FolderSize(p.data()), machine.FolderSize(p.data())); size > p.capacity {
				over = fmt.Errorf("%s held %d bytes of %d", p.addr, size, p.capacity)
			}
		}
		if now > items {
			items, grew = now, time.Now()
		}
	}
	n.Log.Probe("peers that are offered too much keep to their capacity", over)
	for _, p := range n.peers {
		var problem error
		if items := folder.ItemBytes(p.data()); items < p.capacity*85/100 {
			problem = fmt.Errorf("%s stopped at %d bytes of %d", p.addr, items, p.capacity)
		}
		n.Log.Probe("a peer uses most of its capacity", problem)
	}
	stored, err := n.stored()
	if stored >= blocks-1 {
		err = errors.New("all blocks are counted as stored")
	}
	n.Log.Probe("the network ran out of room", err)
	return n.blackout(ctx)
}
