package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/larchain/tracewell/internal/api/query"
)

// maxListFile bounds a file of addresses or of faults.
const maxListFile = 1 << 20

// valueReaders replace kong's readers of whole numbers and of paths, in every command.
func valueReaders() []kong.Option {
	options := []kong.Option{kong.NamedMapper("path", kong.MapperFunc(readPath))}
	for _, kind := range []reflect.Kind{reflect.Int, reflect.Uint8, reflect.Uint16, reflect.Uint64} {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(readNumber)))
	}
	return options
}

// readNumber reads a number as a target's is read, so 0500 is not octal.
func readNumber(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("number", &text); err != nil {
		return err
	}
	n, err := query.ParseNumber(text)
	switch {
	case err != nil:
		return fmt.Errorf("%q is not a whole number from 0, such as 1000 or 0x3e8", text)
	case target.CanUint() && !target.OverflowUint(n):
		target.SetUint(n)
	case target.CanInt() && int64(n) >= 0 && !target.OverflowInt(int64(n)):
		target.SetInt(int64(n))
	default:
		return fmt.Errorf("%d is too large", n)
	}
	return nil
}

// readPath expands the ~ that a shell leaves in --data=~/peer. It refuses to
// take an unset variable, as in --data "$DIR", for the current folder or for no file.
func readPath(ctx *kong.DecodeContext, target reflect.Value) error {
	var path string
	if err := ctx.Scan.PopValueInto("path", &path); err != nil {
		return err
	}
	switch {
	case path == "":
		return errors.New("the path is empty")
	case path == "-":
		return errors.New(`"-" does not stand for standard input or output; for a file of that name, write ./-`)
	case path == "~" || strings.HasPrefix(path, "~/"):
		home, err := os.UserHomeDir()
		if err != nil {
			return fmt.Errorf("expanding %s: %w", path, err)
		}
		path = filepath.Join(home, path[1:])
	}
	if target.Kind() != reflect.Slice {
		target.SetString(path)
		return nil
	}
	target.Set(reflect.Append(target, reflect.ValueOf(path)))
	if ctx.Value.Flag == nil && ctx.Scan.Peek().IsValue() { // a list of arguments goes on
		return readPath(ctx, target)
	}
	return nil
}
