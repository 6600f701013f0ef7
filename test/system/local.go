package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/test/system/disks"
	"github.com/larchain/tracewell/test/system/drills"
	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/judge"
	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
	"github.com/larchain/tracewell/test/system/surface"
)

// isolated runs a command in new namespaces, so that no packet, rule, mount or process of it reaches the
// rest of the machine, or outlives it. To that end the program starts itself again, as process 1 there.
func (o *options) isolated(ctx context.Context, command func(context.Context) error) error {
	if os.Getpid() == 1 {
		if err := errors.Join(syscall.Mount("proc", "/proc", "proc", 0, ""), machine.PrepareLoopback()); err != nil {
			return err
		}
		return command(ctx)
	}
	return o.withFolders(ctx, func(ctx context.Context) error {
		fmt.Printf("blackbox %s -mode %s -public=%t -seed %d; records and logs are in %s\n", os.Args[1], o.mode, o.settings.Public, o.seed, o.out)
		cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1],
			"-tracewell", o.program, "-older", o.older, "-mode", o.mode, "-seed", fmt.Sprint(o.seed), "-out", o.out, "-work", o.work,
			fmt.Sprint("-public=", o.settings.Public))
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
		err := cmd.Run()
		if errors.Is(err, os.ErrPermission) {
			return fmt.Errorf("namespaces and loop devices need root: %w", err)
		}
		return err
	})
}

// faults plays every host's part, each at a loopback address of its own.
func (o *options) faults(ctx context.Context) error {
	mode, err := o.size()
	if err != nil {
		return err
	}
	var addrs []netip.Addr
	var records []string
	for i := range mode.Peers + 1 {
		addrs, records = append(addrs, o.settings.Loopback(47, i)), append(records, record.Path(o.out, i))
		if err := machine.UserOf(i).SendFrom(addrs[i]); err != nil {
			return err
		}
	}
	g, ctx := errgroup.WithContext(ctx)
	for i := range addrs {
		g.Go(func() error {
			if err := o.play(ctx, plan.New(o.seed, mode), addrs, i); err != nil {
				return fmt.Errorf("host %d broke off: %w", i, err)
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return judgeFiles(records)
}

func (o *options) surface(ctx context.Context) error {
	events, err := o.recorded(ctx, surface.Run)
	if err != nil {
		return err
	}
	return report(judge.Probes(events))
}

func (o *options) disks(ctx context.Context) error {
	return o.long(ctx, disks.Run, judge.Recoveries, judge.Probes)
}

func (o *options) restart(ctx context.Context) error {
	return o.long(ctx, drills.Restart, judge.Answers, judge.Refusals, judge.Found)
}

// drill runs one that is judged by its requests and probes, and by any further judges.
func (o *options) drill(part func(context.Context, drive.Setup) error, more ...func([]record.Event) judge.Verdict) func(context.Context) error {
	return func(ctx context.Context) error {
		return o.long(ctx, part, append(more, judge.Answers, judge.Refusals, judge.Found, judge.Probes)...)
	}
}

func (o *options) upgrade(ctx context.Context) error {
	if o.older == "" {
		fmt.Println("this part needs -older")
		return nil
	}
	upgrade := func(ctx context.Context, c drive.Setup) error {
		return drills.Upgrade(ctx, c, drive.Program{Path: o.older})
	}
	return o.long(ctx, upgrade, judge.Answers, judge.Found, judge.Probes)
}

// long runs and judges a part that mode short has no time for.
func (o *options) long(ctx context.Context, part func(context.Context, drive.Setup) error, judges ...func([]record.Event) judge.Verdict) error {
	if o.mode == "short" {
		fmt.Println("mode short leaves this part out")
		return nil
	}
	events, err := o.recorded(ctx, part)
	if err != nil {
		return err
	}
	var verdicts []judge.Verdict
	for _, verdict := range judges {
		verdicts = append(verdicts, verdict(events))
	}
	return report(verdicts...)
}

// recorded runs a part of the check that has one record, and reads that back.
func (o *options) recorded(ctx context.Context, part func(context.Context, drive.Setup) error) ([]record.Event, error) {
	log, err := record.Create(o.out, 0)
	if err != nil {
		return nil, err
	}
	err = part(ctx, drive.Setup{Program: drive.Program{Path: o.program}, Settings: o.settings, Seed: o.seed, Work: o.work, Out: o.out, Log: log})
	if err := errors.Join(err, log.Close()); err != nil {
		return nil, err
	}
	return record.Read(record.Path(o.out, 0))
}
