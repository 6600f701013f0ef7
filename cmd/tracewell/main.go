// Command tracewell traces past Larchain transactions through untrusted peers,
// and runs the peers, bridges and test networks that make that possible.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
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

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&struct{}{}, append(commands,
		kong.Name("tracewell"),
		kong.Description("Trace past Larchain transactions through untrusted peers."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	command, err := parser.Parse(os.Args[1:])
	if err != nil {
		fmt.Fprintf(os.Stderr, "tracewell: %v\nRun \"tracewell --help\" for usage.\n", err)
		return exitUsage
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
