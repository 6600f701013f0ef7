// Command tracewell traces past transactions through untrusted peers,
// and runs the peers, bridges and test networks that make that possible.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchain/tracewell/internal/base/cmdline"
	"github.com/larchain/tracewell/internal/base/release"
)

// Exit codes. An error chooses its own with an ExitCode method.
const (
	exitFailed = 1
	exitUsage  = 2
)

// commands holds the subcommands, each registered by its own file.
var commands []kong.Option

func register(name, help string, cmd any) {
	commands = append(commands, kong.DynamicCommand(name, help, "", cmd))
}

// services are the commands that outlive the reader of their output.
var services = []string{"attester run", "bridge", "gateway", "larchain node", "peer", "retire"}

// isDaemon reports whether a command runs until it is stopped.
func isDaemon(command string) bool { return command != "retire" && slices.Contains(services, command) }

// grace returns how long a command has to end after a signal. One that is still there is stuck on a pipe,
// a terminal or a disk. Every file survives a kill, so the program then just exits.
func grace(command string) time.Duration {
	switch first, _, _ := strings.Cut(command, " "); {
	case first == "devnet" || first == "lab":
		return 2 * time.Minute // to stop a whole network, and remove its folders
	case isDaemon(command):
		return 20 * time.Second
	}
	return 3 * time.Second
}

// A finisher is a command with work left once its outcome has been printed.
type finisher interface{ finish() }

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var common struct {
		Version kong.VersionFlag `help:"Show the version."`
	}
	parser := kong.Must(&common, append(slices.Concat(commands, valueReaders()),
		kong.Vars{"version": version()},
		kong.Name("tracewell"),
		kong.Description("Trace past transactions through untrusted peers."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	args := os.Args[1:]
	if len(args) > 0 && args[0] == "help" {
		args = slices.Concat(args[1:], []string{"--help"})
	}
	command, err := cmdline.Parse(parser, args)
	if err != nil {
		fmt.Fprintf(os.Stderr, "tracewell: %v\nRun \"%s --help\" for usage.\n", err, misused(command, err))
		return exitUsage
	}
	if slices.Contains(services, command.Selected().Path()) {
		// With a handler, a line that nobody reads is lost, and does not end the program.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	if isDaemon(command.Selected().Path()) {
		// Tools that rotate logs send this, and systemd restarts no service that it has ended.
		signal.Ignore(syscall.SIGHUP)
	}
	log.SetOutput(stderr)
	defer stdout.flush(exitTimeout)
	defer stderr.flush(exitTimeout)
	defer context.AfterFunc(ctx, func() {
		time.Sleep(grace(command.Selected().Path()))
		fmt.Fprintf(stderr, "tracewell: %v\n", context.Cause(ctx))
		os.Exit(exitFailed)
	})()
	if c, ok := command.Selected().Target.Addr().Interface().(finisher); ok {
		defer c.finish()
	}
	cmdline.Prune(command)
	if err = command.Run(); err == nil {
		return 0
	}
	var last io.Writer = os.Stderr // a result's reader may be a pager
	if slices.Contains(services, command.Selected().Path()) {
		last = stderr
	}
	fmt.Fprintf(last, "tracewell: %v\n", err)
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) {
		return coded.ExitCode()
	}
	return exitFailed
}

// misused returns the command that an error in the arguments is about.
func misused(command *kong.Context, err error) string {
	if parse, ok := errors.AsType[*kong.ParseError](err); ok {
		command = parse.Context
	}
	if command != nil && command.Selected() != nil {
		return command.Selected().FullPath()
	}
	return "tracewell"
}

var version = release.Version
