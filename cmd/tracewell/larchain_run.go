package main

import (
	"context"
	"fmt"
	"os"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

type larchainRunCmd struct {
	Input larchain.Bytes `placeholder:"HEX" help:"The call's input."`
	Trace bool           `help:"Write each step to standard error, as EIP-3155 lines."`
	Code  larchain.Bytes `arg:"" name:"code-hex" help:"The bytecode, in hex."`
}

// Run prints the code's output. Code that reverts or fails has still run, so
// as with geth's "evm run" that is reported, and is no error.
func (c *larchainRunCmd) Run(ctx context.Context) (err error) {
	var result vm.Result
	if c.Trace {
		result, err = tracer.RunWithSteps(ctx, os.Stderr, c.Code, c.Input)
	} else if result, err = vm.Run(c.Code, c.Input, vm.Hooks{}); result.Err != nil {
		fmt.Fprintln(os.Stderr, "error:", result.Err)
	}
	if err != nil {
		return err
	}
	_, err = fmt.Println(larchain.Bytes(result.Output))
	return err
}
