// Blackbox checks Tracewell's promises from outside. It imports nothing of the product, and knows only what
// the docs say. README.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/larchain/tracewell/test/system/drills"
	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/judge"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
	"github.com/larchain/tracewell/test/system/scenario"
)

const usage = `usage:
  blackbox faults  [flags]                         run a network on loopback, and judge its record
  blackbox surface [flags]                         try the documented commands, errors and limits on a devnet
  blackbox disks   [flags]                         cut the power of five loaded peers, fill their disks, and ask each alone
  blackbox restart [flags]                         restart every peer at once, under load
  blackbox rescue  [flags]                         leave a last copy, during a backfill, among liars and under load
  blackbox distant [flags]                         strike peers over a line with delay, while reads are passed on
  blackbox flood   [flags]                         ask for more than the peers' uplinks carry, with readers that stop
  blackbox signers [flags]                         give a bridge four good hosts, among liars and hidden peers
  blackbox deaths  [flags]                         among 200 peers: a shared backfill, with deaths
  blackbox split   [flags]                         among 200 peers: a restart of all, during a partition
  blackbox crush   [flags]                         among 200 peers: a last copy, on an overloaded holder
  blackbox growth  [flags]                         200 peers with no room join a small network
  blackbox routers [flags]                         among 200 peers: retirements, while others go behind routers
  blackbox mirrors [flags]                         among 200 peers: a block's owners die, and its mirrors but one lie
  blackbox oneway  [flags]                         among 200 peers: split, but one side still hears the other
  blackbox crowds  [flags]                         among 240 peers: crowds of ground keys deny, or sign and vanish
  blackbox largest [flags]                         leave a last copy of one of the largest legal blocks, on slow lines
  blackbox extremes [flags]                        store, repair, retire, trace and call the most extreme legal blocks
  blackbox locators [flags]                        delete every copy of some locators, and kill a peer that rebuilds them
  blackbox alone   [flags]                         kill every peer but one, and ask for what it has
  blackbox upgrade -older PROGRAM [flags]          run on the files of a network that an older program loaded
  blackbox host -index N -addresses A,B,... -seed N [flags]   play one machine's part
  blackbox judge RECORD...                         judge the records of all hosts
`

// publicParts are those that can run with the settings of a public network.
var publicParts = []string{"faults", "rescue", "locators"}

var errBroken = errors.New("a promise was broken")

// options are the flags of every command.
type options struct {
	program, older, mode, out, work, addresses string
	seed                                       uint64
	settings                                   plan.Settings
	index                                      int
}

func main() {
	var o options
	flags := flag.NewFlagSet("blackbox", flag.ExitOnError)
	flags.StringVar(&o.program, "tracewell", "tracewell", "the `program` to check")
	flags.StringVar(&o.older, "older", "", "the `program` to upgrade from")
	flags.StringVar(&o.mode, "mode", "full", "short, full, half (of the peers are dishonest), backfill (faults strike during one), or tight (all disks are)")
	flags.BoolVar(&o.settings.Public, "public", false, "use the defaults of a public network, in "+strings.Join(publicParts, ", "))
	flags.Uint64Var(&o.seed, "seed", rand.Uint64N(1e9), "chooses the chain, the liars and the faults")
	flags.StringVar(&o.out, "out", "", "the `folder` for records and logs (default: a new temporary one)")
	flags.StringVar(&o.work, "work", os.TempDir(), "the `folder` in which to keep disks for the length of the run")
	flags.StringVar(&o.addresses, "addresses", "", "the IPv4 addresses of all hosts, in order")
	flags.IntVar(&o.index, "index", 0, "this host's place among them; 0 runs the archive and the bridge")
	flags.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flags.PrintDefaults()
		os.Exit(2)
	}
	if len(os.Args) < 2 {
		flags.Usage()
	}
	_ = flags.Parse(os.Args[2:]) // It exits on an error.
	if o.settings.Public && !slices.Contains(publicParts, os.Args[1]) {
		fmt.Println("-public leaves this part out")
		return
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch os.Args[1] {
	case "faults":
		err = o.isolated(ctx, o.faults)
	case "surface":
		err = o.isolated(ctx, o.surface)
	case "disks":
		err = o.isolated(ctx, o.disks)
	case "restart":
		err = o.isolated(ctx, o.restart)
	case "rescue":
		err = o.isolated(ctx, o.drill(drills.Rescue, judge.Rescues))
	case "distant":
		err = o.isolated(ctx, o.drill(drills.Distant))
	case "flood":
		err = o.isolated(ctx, o.drill(drills.Flood))
	case "signers":
		err = o.isolated(ctx, o.drill(drills.Signers))
	case "deaths":
		err = o.isolated(ctx, o.drill(drills.Deaths, judge.Waits))
	case "split":
		err = o.isolated(ctx, o.drill(drills.Split, judge.Waits))
	case "crush":
		err = o.isolated(ctx, o.drill(drills.Crush, judge.Waits, judge.Rescues))
	case "growth":
		err = o.isolated(ctx, o.drill(drills.Growth, judge.Waits))
	case "routers":
		err = o.isolated(ctx, o.drill(drills.Routers, judge.Waits))
	case "mirrors":
		err = o.isolated(ctx, o.drill(drills.Mirrors, judge.Waits, judge.Rescues))
	case "oneway":
		err = o.isolated(ctx, o.drill(drills.OneWay, judge.Waits))
	case "crowds":
		err = o.isolated(ctx, o.drill(drills.Crowds, judge.Waits))
	case "largest":
		err = o.isolated(ctx, o.drill(drills.Largest, judge.Waits, judge.Rescues))
	case "extremes":
		err = o.isolated(ctx, o.drill(drills.Extremes, judge.Waits))
	case "locators":
		err = o.isolated(ctx, o.drill(drills.Locators, judge.Waits))
	case "alone":
		err = o.isolated(ctx, o.drill(drills.Alone))
	case "upgrade":
		err = o.isolated(ctx, o.upgrade)
	case "host":
		err = o.withFolders(ctx, o.host)
	case "judge":
		err = judgeFiles(flags.Args())
	default:
		flags.Usage()
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(1)
	}
}

// withFolders runs a command with a folder for its results, and one for work that is removed afterwards.
func (o *options) withFolders(ctx context.Context, command func(context.Context) error) (err error) {
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "blackbox-out-")
	} else {
		err = os.MkdirAll(o.out, 0o755)
	}
	if err != nil {
		return err
	}
	if o.work, err = os.MkdirTemp(o.work, "blackbox-work-"); err != nil {
		return err
	}
	return errors.Join(command(ctx), os.RemoveAll(o.work))
}

func (o *options) size() (plan.Mode, error) {
	mode, ok := plan.Modes[o.mode]
	if !ok {
		return mode, fmt.Errorf("there is no mode %q", o.mode)
	}
	return mode, nil
}

func (o *options) host(ctx context.Context) error {
	mode, err := o.size()
	if err != nil {
		return err
	}
	var addrs []netip.Addr
	for text := range strings.SplitSeq(o.addresses, ",") {
		addr, err := netip.ParseAddr(strings.TrimSpace(text))
		if err != nil || !addr.Is4() || addr.IsLoopback() {
			return fmt.Errorf("-addresses: %q is not the IPv4 address of a machine", text)
		}
		addrs = append(addrs, addr)
	}
	if len(addrs) <= mode.Peers || o.index < 0 || o.index >= len(addrs) {
		return fmt.Errorf("mode %s needs at least %d addresses, and an index among them", o.mode, mode.Peers+1)
	}
	// The program lets a dishonest peer listen only on loopback, so a network of machines has none of those.
	mode.Peers, mode.Forgers = len(addrs)-1, true
	return o.play(ctx, plan.New(o.seed, mode), addrs, o.index)
}

func (o *options) play(ctx context.Context, p plan.Plan, addrs []netip.Addr, index int) error {
	return scenario.Run(ctx, scenario.Config{
		Plan: p, Settings: o.settings, Addrs: addrs, Index: index, Program: drive.Program{Path: o.program}, Work: o.work, Out: o.out,
	})
}

func judgeFiles(paths []string) error {
	events, err := record.Read(paths...)
	if err != nil {
		return err
	}
	verdicts, err := judge.Judge(events)
	if err != nil {
		return err
	}
	return report(verdicts...)
}

func report(verdicts ...judge.Verdict) error {
	if !judge.Report(os.Stdout, verdicts) {
		return errBroken
	}
	return nil
}
