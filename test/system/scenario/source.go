package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// A source runs the archive and the bridge, and sets the pace for the other hosts.
type source struct {
	*host
	board        board
	node, bridge *machine.Process
	bridgeDisk   sync.Mutex // held while the disk is read, or without power
	// indexed has every block whose pages or tiles the bridge has ever counted. bridgeDisk guards it.
	indexed map[uint64]bool
}

func (s *source) run(ctx context.Context) error {
	s.log.Add(record.Event{Plan: &s.Plan})
	s.board.reports, s.indexed = map[int]report{}, map[uint64]bool{}
	var listener net.Listener
	if err := drive.Await(ctx, time.Minute, func() (err error) {
		listener, err = net.Listen("tcp", s.addr(s.Index, boardPort))
		return err
	}); err != nil {
		return err
	}
	server := http.Server{Handler: &s.board, ReadHeaderTimeout: time.Minute}
	defer background(ctx, func(context.Context) { _ = server.Serve(listener) })()
	defer server.Close()
	defer background(ctx, func(ctx context.Context) {
		for drive.Sleep(ctx, 100*time.Millisecond) {
			s.readProgress()
		}
	})()

	for _, phase := range []func(context.Context) error{s.startAttesters, s.startArchive, s.load, s.weather, s.blackout, s.repair} {
		if err := phase(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(s.recordReferences(ctx), s.board.await(ctx, s.Plan.Peers, finished)); err != nil {
		return err
	}
	s.board.update(func(n *notice) { n.Over = true })
	s.log.Probe("the archive exits with 0 when told to stop", s.node.Stop())
	drive.Sleep(ctx, 3*time.Second) // for all to read the notice
	return nil
}

func (s *source) attesters() drive.Attesters { return drive.Attesters(s.path("attesters")) }

func (s *source) startAttesters(ctx context.Context) error {
	err := s.attesters().Init(ctx, s.Program, "")
	if err == nil {
		_, err = s.attesters().Start(s.Program, s.Out, s.root(), s.archive, s.Plan.Seed)
	}
	return err
}

func (s *source) startArchive(ctx context.Context) (err error) {
	var bootstrap []string
	for i := 1; i < len(s.Addrs); i++ {
		bootstrap = append(bootstrap, s.peerAddr(i).String())
	}
	s.node, err = s.start("archive", append([]string{"larchain", "node", "--seed", fmt.Sprint(s.Plan.Seed), "--blocks", fmt.Sprint(s.Plan.Mode.Blocks),
		"--listen", s.addr(s.Index, archivePort), "--data", s.path("archive"), "--attesters", s.attesters().List(), "--root-out", s.root(),
		"--bootstrap", strings.Join(bootstrap, ",")}, s.Settings.ArchiveFlags(fewBits)...)...)
	if err != nil {
		return err
	}
	return drive.Await(ctx, timeout, func() error {
		_, err := s.archive.Block(ctx, 1)
		_, unwritten := os.Stat(s.root()) // the node answers first
		return errors.Join(err, unwritten)
	})
}

func (s *source) startBridge() (err error) {
	s.bridge, err = s.start("bridge", "bridge", "--root", s.root(), "--data", s.data(),
		"--source", string(s.archive), "--listen", s.addr(s.Index, machine.BridgePort))
	return err
}

// readProgress notes the blocks that the bridge counts as stored.
func (s *source) readProgress() {
	s.bridgeDisk.Lock()
	progress, err := folder.ReadProgress(s.data())
	for _, run := range progress.Indexed {
		for block := run[0]; block <= run[1]; block++ {
			s.indexed[block] = true
		}
	}
	s.bridgeDisk.Unlock()
	if err != nil {
		s.log.Probe("progress.json is always whole", err)
	}
	s.board.update(func(n *notice) {
		stored := slices.Concat(n.Stored, progress.Stored)
		slices.Sort(stored)
		n.Final, n.Stored = max(n.Final, progress.Final), slices.Compact(stored)
	})
}

func (s *source) load(ctx context.Context) error {
	root, err := os.ReadFile(s.root())
	if err != nil {
		return err
	}
	s.board.update(func(n *notice) { n.Root = root })
	if err := errors.Join(s.startBridge(), s.board.await(ctx, s.Plan.Peers, joined)); err != nil {
		return err
	}
	s.board.update(func(n *notice) {
		for i, peer := range s.Plan.Peers {
			if peer.Behaviour != plan.Honest {
				n.Liars = append(n.Liars, contact{s.board.reports[i].ID, s.peerAddr(i).String(), peer.Behaviour})
			}
		}
	})
	if s.Plan.Mode.Backfill {
		return s.awaitStored(ctx, 1)
	}
	return s.awaitStored(ctx, s.Plan.Mode.Blocks)
}

// awaitStored waits until the bridge has counted every block up to the given one.
func (s *source) awaitStored(ctx context.Context, want uint64) error {
	return drive.Await(ctx, timeout, func() error {
		if stored := s.board.read().Stored; uint64(len(stored)) < want || stored[want-1] != want {
			return fmt.Errorf("the bridge has stored only %d blocks", len(stored))
		}
		return nil
	})
}

// weather runs the storm, while new clients time the new blocks.
func (s *source) weather(ctx context.Context) error {
	start := time.Now().Add(2 * time.Second)
	s.board.update(func(n *notice) { n.Start = start })
	var timing sync.WaitGroup
	defer timing.Wait()
	timing.Go(func() {
		for time.Since(start) < s.Plan.Storm() && drive.Sleep(ctx, time.Second) {
			s.timeNextBlock(ctx)
		}
	})
	if err := s.storm(ctx, start, s.strike); err != nil {
		return err
	}
	s.log.Probe("the bridge finishes its backfill", s.awaitStored(ctx, s.Plan.Mode.Blocks))
	return nil
}

func (s *source) strike(ctx context.Context, kind plan.Kind, hold func()) error {
	switch kind {
	case plan.Reorg:
		depth := []int{1, 127, 1 + s.rand().IntN(127)}[s.rand().IntN(3)]
		return drive.Await(ctx, timeout, func() error { return s.archive.Do(ctx, drive.NewCall("larchain_reorg", depth), new(any)) })
	case plan.ArchiveOutage:
		s.log.Probe("the archive keeps running", s.node.Kill())
		hold()
		return s.startArchive(ctx)
	default:
		if err := s.cutBridge(); err != nil {
			return err
		}
		hold()
		return s.startBridge()
	}
}

// cutBridge takes the bridge's power, once its last word has been read.
func (s *source) cutBridge() error {
	s.log.Probe("the bridge keeps running", s.bridge.Kill())
	s.readProgress()
	s.bridgeDisk.Lock()
	defer s.bridgeDisk.Unlock()
	return s.disk.CutPower()
}

// timeNextBlock has new clients ask for the next final block by hash, until one gets it.
func (s *source) timeNextBlock(ctx context.Context) {
	var tip string
	var number uint64
	if s.archive.Do(ctx, drive.NewCall("eth_blockNumber"), &tip) != nil {
		return
	}
	if _, err := fmt.Sscan(tip, &number); err != nil {
		return
	}
	number -= 127
	var finalAt int64
	var block drive.Block
	if drive.Await(ctx, 5*time.Second, func() (err error) {
		if s.archive.Do(ctx, drive.NewCall("larchain_finalAt", drive.Hex(number)), &finalAt) != nil || finalAt == 0 {
			return errors.New("not final")
		}
		block, err = s.archive.Block(ctx, number)
		return err
	}) != nil {
		return
	}
	q := byHash(number, block, s.rand(), "callTracer")
	err := drive.Await(ctx, 3*time.Minute, func() error {
		if s.trace(ctx, q, "", 2*time.Second).Digest == "" {
			return errors.New("refused")
		}
		return nil
	})
	s.log.Add(record.Event{From: time.UnixMilli(finalAt), Fresh: &record.Fresh{Block: number, Traced: err == nil}})
}

// blackout speeds the chain up, so that the power goes while receipts are being signed.
func (s *source) blackout(ctx context.Context) error {
	pace := func(ms int) error { return s.archive.Do(ctx, drive.NewCall("larchain_setInterval", ms), new(any)) }
	if err := errors.Join(s.board.await(ctx, s.Plan.Peers, calm), pace(60)); err != nil {
		return err
	}
	at := time.Now().Add(3 * time.Second)
	s.board.update(func(n *notice) { n.Blackout = at })
	drive.Sleep(ctx, time.Until(at))
	if err := errors.Join(s.cutBridge(), pace(0), s.board.await(ctx, s.Plan.Peers, back)); err != nil {
		return err
	}
	s.log.Add(record.Event{From: at, Fault: &plan.Fault{Kind: plan.Blackout}})
	s.board.update(func(n *notice) { n.Back = true })
	return s.recordReceipts(ctx, s.board.read().Stored)
}

// repair waits until the hosts have shown enough copies of every block. The judge says whether that was in time.
func (s *source) repair(ctx context.Context) error {
	deadline := time.Now().Add(plan.RepairLimit)
	_ = drive.Await(ctx, plan.RepairLimit, func() (err error) {
		s.board.update(func(n *notice) {
			copies := map[uint64]int{}
			for _, r := range s.board.reports {
				for _, block := range r.Held {
					copies[block]++
				}
			}
			if slices.ContainsFunc(n.Stored, func(block uint64) bool { return copies[block] < s.Plan.Copies() }) {
				err = errors.New("too few copies")
			}
		})
		return err
	})
	s.log.Probe("the copies are enough without mirrors", drive.Await(ctx, time.Until(deadline), func() error { return s.checkDurable(ctx) }))
	s.board.update(func(n *notice) { n.Repaired = true })
	return ctx.Err()
}

// checkDurable has "tracewell status" count the copies too. A client cannot tell a mirror from a durable copy, and that does.
func (s *source) checkDurable(ctx context.Context) error {
	var status struct {
		Shards []int `json:"shards_by_copies"`
	}
	r := s.Program.Run(ctx, "status", "--root", s.root(), "--json")
	if json.Unmarshal([]byte(r.Stdout), &status) != nil || slices.IndexFunc(status.Shards, func(n int) bool { return n > 0 }) < s.Plan.Copies() {
		return fmt.Errorf("exit code %d: %.1500s%s", r.Code, r.Stdout, r.Stderr)
	}
	return nil
}
