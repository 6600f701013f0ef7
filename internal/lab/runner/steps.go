package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
)

const corruptedBytes = 16

// takeSteps takes the plan's steps in order, each at its time or as soon as the last is done.
func (r *run) takeSteps(ctx context.Context) error {
	for i, s := range r.plan.Steps {
		if err := beat.Sleep(ctx, time.Until(r.start.Add(s.At))); err != nil {
			return err
		}
		if s.Event != nil {
			r.log.Info("event", "at", s.At, "do", s.Do)
		}
		if s.Do != workload.KillHolders { // which learns its peers only now
			r.noteFault(s.Do, s.Peers)
		}
		if err := r.take(i, s); err != nil {
			return fmt.Errorf("%s at %v: %w", s.Do, s.At, err)
		}
	}
	return nil
}

func (r *run) noteFault(do workload.Action, peers []int) {
	r.history.Add(record.Entry{Fault: &record.Fault{Do: do, Peers: peers}})
}

func (r *run) take(number int, s plan.Step) error {
	switch s.Do {
	case workload.Kill, workload.PowerLoss, plan.Leave:
		if r.fleet.Kill(s.Peers, s.Do == workload.PowerLoss); s.ForGood {
			return r.fleet.Discard(s.Peers)
		}
	case workload.Join, plan.Restart:
		r.startPeers(s.Peers)
	case workload.Wipe:
		return r.restartAfter(s.Peers, world.Disk.Erase)
	case workload.Rollback:
		return r.restartAfter(s.Peers, world.Disk.Restore)
	case workload.Corrupt:
		return r.fleet.OnDisks(s.Peers, func(peer int, d world.Disk) error {
			return d.Corrupt(r.plan.Random(fmt.Sprint("corrupt ", number), peer), corruptedBytes)
		})
	case workload.Pause, plan.Resume:
		r.fleet.SetPaused(s.Peers, s.Do == workload.Pause)
	case workload.Partition:
		r.partitions = append(r.partitions, s)
		r.setConditions(limited)
	case plan.Heal:
		r.partitions = slices.DeleteFunc(r.partitions, func(p plan.Step) bool { return p.Event == s.Event })
		r.setConditions(limited)
	case workload.Bottleneck:
		sim, ok := r.world.(*world.Sim)
		if !ok {
			return errors.New("it works only in a simulation")
		}
		sim.Narrow(netsim.Rate(s.Event.Mbit * float64(netsim.Mbit)))
	case plan.Defect:
		r.fleet.Defect()
	case workload.KillHolders:
		return r.killHolders(number, s.Event)
	case workload.Surround:
		return r.surround(number, s)
	case workload.Forge:
		r.forge(s.Event.Count)
	case workload.Reorg:
		return r.archive.Reorg(s.Event.Depth)
	case workload.StopBridges:
		r.publisher.beginOutage()
	case plan.StartBridges:
		return r.publisher.endOutage()
	}
	return nil
}

// startPeers lets the run go on without a peer that fails to start, which is on record as a crash.
func (r *run) startPeers(peers []int) {
	if err := r.fleet.Start(peers, r.root().Marshal()); err != nil {
		r.log.Error("a peer did not start", "error", err)
	}
}

func (r *run) restartAfter(peers []int, change func(world.Disk) error) error {
	r.fleet.Kill(peers, false)
	err := r.fleet.OnDisks(peers, func(_ int, d world.Disk) error { return change(d) })
	r.startPeers(peers)
	return err
}

// lines says whether the scenario's rate limits apply, beside its delays.
type lines bool

const limited, unlimited lines = false, true

func (r *run) setConditions(l lines) {
	w := world.Conditions{Links: plan.LinksOf(&r.plan.Scenario), Unlimited: l == unlimited, FirstPacket: r.plan.FirstPacket.Duration()}
	for _, p := range r.partitions {
		w.Partitions = append(w.Partitions, p.Inside)
	}
	r.world.SetConditions(w)
}
