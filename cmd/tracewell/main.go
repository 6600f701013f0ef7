// Command tracewell traces past Larchain transactions through untrusted peers,
// and runs the peers, bridges and test networks that make that possible.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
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
		kong.Description("Trace past Larchain transactions through untrusted peers."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	args := os.Args[1:]
	if len(args) > 0 && args[0] == "help" {
		args = slices.Concat(args[1:], []string{"--help"})
	}
	command, err := parser.Parse(args)
	if err != nil {
		fmt.Fprintf(os.Stderr, "tracewell: %v\nRun \"%s --help\" for usage.\n", err, misused(err))
		return exitUsage
	}
	if slices.Contains(services, command.Selected().Path()) {
		// With a handler, a line that nobody reads is lost, and does not end the program.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	if c, ok := command.Selected().Target.Addr().Interface().(finisher); ok {
		defer c.finish()
	}
	if err = command.Run(); err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "tracewell: %v\n", err)
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) {
		return coded.ExitCode()
	}
	return exitFailed
}

// misused returns the command that an error in the arguments is about.
func misused(err error) string {
	if parse, ok := errors.AsType[*kong.ParseError](err); ok && parse.Context != nil && parse.Context.Selected() != nil {
		return parse.Context.Selected().FullPath()
	}
	return "tracewell"
}

// version is what the go command has made of the commit or its tag.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return "tracewell " + info.Main.Version
	}
	return "tracewell"
}
